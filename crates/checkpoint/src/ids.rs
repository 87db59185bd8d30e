//! The ids of jobs and hosts.
//!
//! Both appear in file names and in store keys. Parsing and decoding both reject dots, slashes and any other
//! character that could escape a folder.

use std::{fmt, str::FromStr, sync::Arc};

use serde::{Deserialize, Serialize};

const NAME_BYTES_MAX: usize = 64;

/// A name with characters that an id may not have.
#[derive(Debug, thiserror::Error)]
#[error("{0:?} is not a valid id: use 1 to {NAME_BYTES_MAX} letters, digits, '-' or '_'")]
pub struct BadId(String);

macro_rules! id {
    ($(#[$doc:meta])* $name:ident) => {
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
                let allowed = |byte: u8| byte.is_ascii_alphanumeric() || byte == b'-' || byte == b'_';
                if (1..=NAME_BYTES_MAX).contains(&text.len()) && text.bytes().all(allowed) {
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
    /// A job, unique in its pool for ever.
    JobId
}

id! {
    /// A host. It keeps its id when it restarts, even with an empty disk.
    HostId
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn decoding_refuses_a_path() {
        let wire = postcard::to_stdvec("../etc").unwrap();
        assert!(postcard::from_bytes::<JobId>(&wire).is_err());
        let wire = postcard::to_stdvec("job-7").unwrap();
        assert_eq!(postcard::from_bytes::<JobId>(&wire).unwrap().as_str(), "job-7");
    }
}
