//! The shared key that makes a process a member of a pool. It is never sent over the network or logged.

use std::fmt;
use std::str::FromStr;

/// 256 random bits shared by all the processes of a pool. Its text form is 64 hexadecimal digits.
#[derive(Clone)]
pub struct Secret([u8; 32]);

/// Text that is not a secret.
#[derive(Debug, thiserror::Error)]
#[error("a pool secret is 64 hexadecimal digits; make one with `openssl rand -hex 32`")]
pub struct BadSecret;

impl Secret {
    /// A new secret from the operating system's randomness.
    pub fn generate() -> Self {
        Self(random_bytes())
    }

    /// A secret with the given bits.
    pub const fn from_bytes(bytes: [u8; 32]) -> Self {
        Self(bytes)
    }

    /// The text form, for writing to a file that only its owner can read.
    pub fn expose(&self) -> String {
        blake3::Hash::from_bytes(self.0).to_string()
    }

    /// Derives a key for one use. The key reveals nothing about the secret or about the keys for other uses.
    pub fn derive(&self, usage: &str) -> [u8; 32] {
        blake3::derive_key(usage, &self.0)
    }

    /// The same, as an Ed25519 private key in PKCS #8 (RFC 8410).
    pub fn derive_private_key(&self, usage: &str) -> Vec<u8> {
        const BEFORE_THE_SEED: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";
        [BEFORE_THE_SEED, &self.derive(usage)].concat()
    }
}

impl FromStr for Secret {
    type Err = BadSecret;

    fn from_str(text: &str) -> Result<Self, BadSecret> {
        blake3::Hash::from_hex(text.trim()).map(|bits| Self(bits.into())).map_err(|_| BadSecret)
    }
}

impl fmt::Debug for Secret {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Secret(..)")
    }
}

pub(super) fn random_bytes() -> [u8; 32] {
    let mut bytes = [0; 32];
    getrandom::fill(&mut bytes).expect("the operating system supplies randomness");
    bytes
}
