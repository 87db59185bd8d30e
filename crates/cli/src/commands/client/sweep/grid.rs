//! From `--vary` to the settings and the name of each job. No I/O.

use std::collections::BTreeSet;
use std::str::FromStr;

use toml::Spanned;
use toml::de::DeValue;

const JOBS_MAX: usize = 256;
const NAME_BYTES_MAX: usize = 64;

/// One key, and its values as `--set` takes them.
#[derive(Clone)]
pub struct Axis {
    pub key: String,
    values: Vec<String>,
}

impl FromStr for Axis {
    type Err = &'static str;

    fn from_str(argument: &str) -> Result<Self, Self::Err> {
        const USAGE: &str = "write KEY=A,B,..., such as optimizer.lr=1e-3,3e-3";
        let (key, list) = argument.split_once('=').ok_or(USAGE)?;
        // Lists, tables and quoted strings may hold commas. Bare words are no TOML, and hold none.
        let array = format!("[{list}]");
        let values = match (array.parse(), DeValue::parse(&array).map(Spanned::into_inner)) {
            (Ok(toml::Value::Array(values)), Ok(DeValue::Array(written))) => {
                // Printing a table would sort its keys, whose order a user's own model may depend on.
                let keeps_order = |text: &&str| key.trim_start().starts_with("model") && text.contains('{');
                let texts = written.iter().map(|it| Some(&array[it.span()]).filter(keeps_order));
                Vec::from_iter(
                    texts.zip(values).map(|(text, value)| text.map_or(value.to_string(), str::to_owned)),
                )
            }
            _ => list.split(',').map(|word| word.trim().to_owned()).collect(),
        };
        let key = key.trim().to_owned();
        if values.is_empty() || values.iter().any(String::is_empty) {
            Err(USAGE)
        } else if BTreeSet::from_iter(&values).len() < values.len() {
            Err("it has a value twice")
        } else if matches!(key.split('.').next(), Some("name" | "sweep")) {
            Err("the jobs of a sweep share that key; use --set")
        } else {
            Ok(Self { key, values })
        }
    }
}

/// Each combination as `KEY=VALUE` settings. The last axis changes fastest.
pub fn combinations(axes: &[Axis]) -> Result<Vec<Vec<String>>, String> {
    let (mut all, mut keys) = (vec![Vec::new()], BTreeSet::new());
    for Axis { key, values } in axes {
        if !keys.insert(key) {
            return Err(format!("--vary names `{key}` twice; give all its values at once"));
        }
        if all.len() * values.len() > JOBS_MAX {
            return Err(format!("--vary makes more than {JOBS_MAX} combinations; give fewer values"));
        }
        let extend =
            |sets: Vec<String>| values.iter().map(move |it| [&sets[..], &[format!("{key}={it}")]].concat());
        all = all.into_iter().flat_map(extend).collect();
    }
    Ok(all)
}

/// Such as `tide,lr=0.001`, as far as a job's name can say it.
pub fn job_name(sweep: &str, sets: &[String]) -> String {
    let mut name = sweep.to_owned();
    for (key, value) in sets.iter().filter_map(|set| set.split_once('=')) {
        name += &format!(",{}={value}", key.rsplit('.').next().unwrap_or(key));
    }
    name.retain(|c| c.is_alphanumeric() || "-_.+=@,".contains(c));
    while name.len() > NAME_BYTES_MAX {
        name.pop();
    }
    name
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_table_for_a_model_keeps_the_order_of_its_keys() {
        let axis: Axis = "model.args.stages={wide=2, narrow=1},[{b=1, a=1}]".parse().unwrap();
        assert_eq!(axis.values, ["{wide=2, narrow=1}", "[{b=1, a=1}]"]);
    }

    #[test]
    fn values_may_be_lists_or_bare_words() {
        let axes = ["optimizer.betas=[0.9,0.95],[0.8,0.9]", "balance.controller=pid, aux"]
            .map(|it| it.parse().unwrap());
        let all = combinations(&axes).unwrap();
        assert_eq!(
            (all.len(), all[1].join(" ")),
            (4, "optimizer.betas=[0.9, 0.95] balance.controller=aux".into())
        );
        assert_eq!(job_name("tide", &all[1]), "tide,betas=0.9,0.95,controller=aux");
    }
}
