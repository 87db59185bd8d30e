//! What tells one job from another, in a form that later versions of the job file do not disturb.
//!
//! Every saved step names its job's fingerprint, so a version that computed another would strand the job.
//! Invariants:
//! - The order of keys and the layout of TOML do not count.
//! - A key that is added later counts only where it is not at its default. That default must therefore give the
//!   result that there was without the key, and may never change.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use toml::Value;

use crate::{JobSpec, Rules};

/// These always count, so their defaults may change. Never add to them.
const FIRST_KEYS: &str = "
    seed steps tokens_per_step data.order exchange.precision
    model.layers model.hidden model.heads model.seq_len model.experts model.top_k model.expert_width
    model.shared_experts model.init_std
    optimizer.lr optimizer.warmup_steps optimizer.decay_share optimizer.betas optimizer.eps optimizer.weight_decay
    optimizer.clip_norm
    balance.controller balance.capacity_factor balance.count_lag
    balance.steer.nudge balance.steer.kp balance.steer.ki balance.steer.kd balance.steer.dither
    balance.pid.kp balance.pid.ki balance.pid.kd balance.sign.rate balance.quantile.gain balance.quantile.cutoff
    balance.aux.weight";

/// Each dotted key, and its value as text.
type Keys = BTreeMap<String, String>;

static DEFAULTS: LazyLock<Keys> = LazyLock::new(|| {
    keys_of(&JobSpec::parse_saved("steps = 1\ndata.path = 'data'").expect("the least job file"))
});

impl JobSpec {
    /// Whether no process before `protocol` can have computed any of its steps, since its fingerprint covers a rule of that.
    pub fn result_needs_protocol(&self, protocol: u32) -> bool {
        Rules::in_earlier_keys(self.rules.of_result().number()).protocol_needed() >= Some(protocol)
    }
}

pub(crate) fn fingerprint(spec: &JobSpec, data_digest: blake3::Hash) -> blake3::Hash {
    hash(&keys_of(spec), &DEFAULTS, data_digest)
}

fn hash(keys: &Keys, defaults: &Keys, data_digest: blake3::Hash) -> blake3::Hash {
    let mut hasher = blake3::Hasher::new_keyed(data_digest.as_bytes());
    for (key, value) in keys {
        if defaults.get(key) != Some(value) || FIRST_KEYS.split_whitespace().any(|first| first == key) {
            hasher.update(format!("{key} = {value}\n").as_bytes());
        }
    }
    hasher.finalize()
}

fn keys_of(spec: &JobSpec) -> Keys {
    let mut keys = Keys::new();
    let mut result = spec.result_keys();
    result.rules = Rules::in_earlier_keys(result.rules.number());
    flatten("", &result.to_current_table().into(), &mut keys);
    keys.extend(spec.retired_values().map(|(key, value)| (key.to_owned(), text(&value))));
    keys
}

fn flatten(key: &str, value: &Value, keys: &mut Keys) {
    match value {
        Value::Table(table) if key.is_empty() => {
            table.iter().for_each(|(name, value)| flatten(name, value, keys))
        }
        Value::Table(table) => {
            table.iter().for_each(|(name, value)| flatten(&format!("{key}.{name}"), value, keys))
        }
        other => drop(keys.insert(key.to_owned(), text(other))),
    }
}

fn text(value: &Value) -> String {
    match value {
        Value::String(string) => format!("{}:{string}", string.len()),
        Value::Integer(integer) => integer.to_string(),
        Value::Float(float) => format!("{:#x}", float.to_bits()),
        Value::Boolean(boolean) => boolean.to_string(),
        Value::Datetime(datetime) => datetime.to_string(),
        Value::Array(values) => format!("[{}]", values.iter().map(text).collect::<Vec<_>>().join(",")),
        Value::Table(table) => {
            let sorted: BTreeMap<_, _> = table.iter().collect();
            let pairs = sorted.iter().map(|(name, value)| format!("{}:{name}={}", name.len(), text(value)));
            format!("{{{}}}", pairs.collect::<Vec<_>>().join(","))
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Rule;

    #[test]
    fn a_later_key_counts_only_away_from_its_default() {
        let (data, old) = (blake3::hash(b"data"), &*DEFAULTS);
        let with = |key: &str, value: &str| {
            Keys::from_iter(old.clone().into_iter().chain([(key.into(), value.into())]))
        };
        let (before, new) = (hash(old, old, data), with("model.dropout", "0"));
        assert_eq!(hash(&new, &new, data), before);
        assert_ne!(hash(&with("model.dropout", "1"), &new, data), before);
        assert_eq!(hash(old, &with("model.layers", "9"), data), before, "a first key's default has changed");
    }

    #[test]
    fn only_a_rule_that_changes_the_result_shows_which_release_has_computed_it() {
        let needs_15 = |rule: Rule| {
            let text = format!("steps = 1\ndata.path = 'data'\nrules = {}", rule as u64);
            JobSpec::parse_saved(&text).unwrap().result_needs_protocol(15)
        };
        assert_eq!(
            [Rule::TinyGradients, Rule::FineRows, Rule::CountsSkips].map(needs_15),
            [false, false, true]
        );
    }

    #[test]
    fn a_saved_job_keeps_its_fingerprint() {
        let saved = JobSpec::parse_saved(include_str!("../tests/saved_job.toml")).unwrap();
        let found = fingerprint(&saved, blake3::hash(b"data"));
        assert_eq!(&found.to_hex()[..16], "57f5e3c7ffb4cb04", "this change would strand every saved job");
        assert!(FIRST_KEYS.split_whitespace().all(|key| DEFAULTS.contains_key(key)));
    }
}
