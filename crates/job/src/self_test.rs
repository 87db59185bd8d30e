//! What a host computes with a job's own model before it may train it.

use serde::{Deserialize, Serialize};

/// Hosts with equal self-tests are taken to compute the same bits. Cross-checks keep testing that during training.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SelfTest {
    /// The versions of Python and of the packages that the model imports, and the kind of processor.
    pub platform: String,
    /// Of a fixed forward pass, backward pass and update.
    pub digest: blake3::Hash,
}

impl SelfTest {
    /// A job chooses how many packages are listed, and its record is stored again for every step.
    const PLATFORM_BYTES_MAX: usize = 1000;

    /// `platform` if it is short, and otherwise its beginning and its hash.
    pub fn brief_platform(platform: &str) -> String {
        if platform.len() <= Self::PLATFORM_BYTES_MAX {
            return platform.to_owned();
        }
        let head = platform.char_indices().take_while(|(at, _)| *at < Self::PLATFORM_BYTES_MAX / 2);
        let head = String::from_iter(head.map(|(_, it)| it));
        format!("{head} and more (hash {:.16})", blake3::hash(platform.as_bytes()).to_hex())
    }
}
