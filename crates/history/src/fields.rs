//! A choice among the top-level fields of a record, and among a few figures that are worked out from it.
//!
//! A record's *scalars* are those figures and all fields that do not grow with the experts, the hosts or the data's
//! sources. A sealed file has a second, small table of them, so a plot of the loss reads about 1% of the history.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde_json::value::RawValue;
use serde_json::{Value, json};
use trimtab_job::StepRecord;

use crate::FormatError;

const WIDE_FIELDS: [&str; 3] = ["layers", "host_speed", "sources"];

type Figure = (&'static str, fn(&StepRecord) -> Value);

const FIGURES: [Figure; 6] = [
    ("dropped", |record| json!(record.dropped())),
    ("dropped_share", |record| json!(record.dropped_share())),
    ("rerouted_share", |record| json!(record.rerouted_share())),
    ("busiest_host", |record| json!(record.busiest_host())),
    ("hottest_expert", |record| json!(record.hottest_expert())),
    ("hosts", |record| json!(record.layers.first().map_or(0, |layer| layer.host_load.len()))),
];

/// Some fields of a record. `step` is always the first.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Fields(Vec<String>);

/// A name that is no field of a record.
#[derive(Debug, thiserror::Error)]
#[error("`{0:.64}` is not a field of a step; choose among {names}", names = Fields::names().join(", "))]
pub struct UnknownField(String);

impl std::str::FromStr for Fields {
    type Err = UnknownField;

    /// Takes names with commas between them.
    fn from_str(list: &str) -> Result<Self, UnknownField> {
        let (known, mut names) = (Self::names(), vec!["step".to_owned()]);
        for name in list.split(',').map(|name| name.trim().to_owned()) {
            if !known.contains(&name) {
                return Err(UnknownField(name));
            }
            if !names.contains(&name) {
                names.push(name);
            }
        }
        Ok(Self(names))
    }
}

impl Fields {
    fn names() -> Vec<String> {
        let fields = json!(StepRecord::default());
        let fields = fields.as_object().into_iter().flat_map(|fields| fields.keys().cloned());
        fields.chain(FIGURES.map(|(name, _)| name.to_owned())).collect()
    }

    /// How many there are.
    pub fn count(&self) -> usize {
        self.0.len()
    }

    /// Whether all are among a record's scalars.
    pub fn are_scalars(&self) -> bool {
        !WIDE_FIELDS.iter().any(|name| self.has(name))
    }

    pub(crate) fn has(&self, name: &str) -> bool {
        self.0.iter().any(|wanted| wanted == name)
    }

    /// These fields of a record, or of its scalars. A field that an older version did not write is left out.
    pub fn select(&self, record: &[u8]) -> Result<Box<RawValue>, FormatError> {
        let fields: BTreeMap<&str, &RawValue> = serde_json::from_slice(record)?;
        let is_to_work_out = |(name, _): &Figure| self.has(name) && !fields.contains_key(name);
        let figures = match fields.contains_key("layers") && FIGURES.iter().any(is_to_work_out) {
            true => figures(&serde_json::from_slice(record)?),
            false => BTreeMap::new(),
        };
        let value =
            |name: &str| fields.get(name).map(|raw| raw.get()).or(figures.get(name).map(String::as_str));
        Ok(RawValue::from_string(object(self.0.iter().filter_map(|name| Some((&**name, value(name)?)))))?)
    }
}

/// The scalars of `record`, whose text is `json`.
pub(crate) fn scalars(record: &StepRecord, json: &[u8]) -> Result<Bytes, FormatError> {
    let (fields, figures) = (serde_json::from_slice::<BTreeMap<&str, &RawValue>>(json)?, figures(record));
    let narrow =
        fields.iter().filter(|(name, _)| !WIDE_FIELDS.contains(name)).map(|(name, raw)| (*name, raw.get()));
    Ok(object(narrow.chain(figures.iter().map(|(name, value)| (*name, &**value)))).into())
}

fn figures(record: &StepRecord) -> BTreeMap<&'static str, String> {
    FIGURES.iter().map(|(name, work_out)| (*name, work_out(record).to_string())).collect()
}

/// Names that were borrowed from JSON need no escaping.
fn object<'a>(fields: impl Iterator<Item = (&'a str, &'a str)>) -> String {
    let mut text = "{".to_owned();
    for (name, value) in fields {
        text.extend([if text.len() > 1 { ",\"" } else { "\"" }, name, "\":", value]);
    }
    text + "}"
}
