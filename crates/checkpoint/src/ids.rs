//! The ids of jobs and hosts.
//!
//! Both appear in file names and in store keys. Parsing and decoding both reject dots, slashes and any other
//! character that could escape a folder.

use std::{fmt, ops::RangeInclusive, str::FromStr, sync::Arc};

use serde::{Deserialize, Serialize};

const NAME_BYTES_MAX: usize = 64;

/// A name with characters that an id may not have.
#[derive(Debug, thiserror::Error)]
#[error("{0:?} is not a valid id: use 1 to {NAME_BYTES_MAX} letters, digits, '-' or '_'")]
pub struct BadId(String);

macro_rules! id {
    ($(#[$doc:meta])* $name:ident, $is_valid:ident) => {
        $(#[$doc])*
        #[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        #[serde(try_from = "String")]
        pub struct $name(Arc<str>);

        impl $name {
            /// The id as text.
            pub fn as_str(&self) -> &str {
                &self.0
            }
        }

        impl TryFrom<String> for $name {
            type Error = BadId;

            fn try_from(text: String) -> Result<Self, BadId> {
                if $is_valid(&text) {
                    Ok(Self(text.into()))
                } else {
                    Err(BadId(text))
                }
            }
        }

        impl FromStr for $name {
            type Err = BadId;

            fn from_str(text: &str) -> Result<Self, BadId> {
                text.to_owned().try_into()
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                formatter.pad(&self.0)
            }
        }
    };
}

id! {
    /// A job's *uid*, under which its record and its files are kept. No two jobs of a pool ever have the same.
    ///
    /// The first job with the id `x` has the uid `x`. If the pool loses that job and the id is used again, the next
    /// has `x~2`, and so on.
    JobId, is_uid
}

fn is_name(text: &str) -> bool {
    let allowed = |byte: u8| byte.is_ascii_alphanumeric() || byte == b'-' || byte == b'_';
    (1..=NAME_BYTES_MAX).contains(&text.len()) && text.bytes().all(allowed)
}

fn is_uid(text: &str) -> bool {
    let is_number =
        |text: &str| text.parse().is_ok_and(|number: u32| number > 1 && number.to_string() == text);
    text.split_once('~').map_or_else(|| is_name(text), |(id, number)| is_name(id) && is_number(number))
}

impl JobId {
    /// The uid of the first job with the same id, which is that id.
    pub fn first(&self) -> Self {
        self.0.split_once('~').map_or_else(|| self.clone(), |(id, _)| Self(id.into()))
    }

    /// Counts the jobs with its id, from 1.
    pub fn number(&self) -> u32 {
        self.0.split_once('~').and_then(|(_, number)| number.parse().ok()).unwrap_or(1)
    }

    /// The uid of the next job with the same id.
    pub fn successor(&self) -> Self {
        Self(format!("{}~{}", self.first(), self.number() + 1).into())
    }

    /// Holds exactly the uids of the jobs that follow the first with this id.
    pub fn successors_of_first(&self) -> RangeInclusive<Self> {
        let bound = |suffix| Self(format!("{}{suffix}", self.first()).into());
        bound("~")..=bound("~~")
    }

    /// How users name this very job, and no other with its id: `x~1`, `x~2` and so on.
    pub fn numbered(&self) -> String {
        format!("{}~{}", self.first(), self.number())
    }

    /// Reads an id, or what [`JobId::numbered`] wrote.
    pub fn from_numbered(text: &str) -> Result<Self, BadId> {
        text.strip_suffix("~1").filter(|id| is_name(id)).unwrap_or(text).parse()
    }
}

id! {
    /// A host. It keeps its id when it restarts, even with an empty disk.
    HostId, is_name
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_uid_has_one_spelling() {
        let first: JobId = "x".parse().unwrap();
        for uid in [first.clone(), first.successor(), first.successor().successor()] {
            assert_eq!(
                (JobId::from_numbered(&uid.numbered()).unwrap(), uid.first()),
                (uid.clone(), first.clone())
            );
            assert_eq!(first.successors_of_first().contains(&uid), uid != first);
        }
        assert!(
            ["x~", "~2", "x~0", "x~02", "x~+2", "x~2~1"].iter().all(|it| JobId::from_numbered(it).is_err())
        );
    }

    #[test]
    fn decoding_refuses_a_path() {
        let wire = postcard::to_stdvec("../etc").unwrap();
        assert!(postcard::from_bytes::<JobId>(&wire).is_err());
        let wire = postcard::to_stdvec("job-7").unwrap();
        assert_eq!(postcard::from_bytes::<JobId>(&wire).unwrap().as_str(), "job-7");
    }
}
