//! A job's bits follow from its units and its rounding, which the job file mostly leaves to defaults. The golden
//! digest shows a change of those only for one small job; this shows it for jobs of every size.

use trimtab_job::JobSpec;
use trimtab_numerics::NUMERICS_VERSION;

/// By version of the arithmetic. Add an entry for a new version, and never edit one.
const DIGESTS: &[(u32, &str)] = &[(5, "5faed5a497fe37c6"), (6, "5faed5a497fe37c6")];

#[test]
fn the_units_of_a_job_change_only_with_the_numerics_version() {
    let mut hasher = blake3::Hasher::new();
    for tokens in (10..27).flat_map(|power| [2 << power, 3 << power]) {
        for (experts, top_k) in [(4, 1), (32, 2), (512, 2), (4000, 8)] {
            for more in ["seed=1", "model.seq_len=512", "balance.count_lag=2", "exchange.precision=f32"] {
                let file = format!(
                    "steps = 1\ntokens_per_step = {tokens}\ndata.path = 'data'\n\
                     model = {{ experts = {experts}, top_k = {top_k} }}"
                );
                let spec = JobSpec::parse(&file, &[more.into()]).unwrap();
                hasher.update(format!("{:?} {:?}", spec.batch_layout(), spec.factors()).as_bytes());
            }
        }
    }
    assert_eq!(
        (NUMERICS_VERSION, &hasher.finalize().to_hex()[..16]),
        DIGESTS[DIGESTS.len() - 1],
        "if any job now gets other bits, raise NUMERICS_VERSION, or its saved steps would be resumed with them"
    );
}
