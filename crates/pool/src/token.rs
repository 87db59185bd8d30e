//! Bearer tokens.
//!
//! A token has no `Display` and its `Debug` hides it, so it cannot reach a log by accident. The pool keeps
//! only its hash; 256 random bits need no salt and no slow hash.

use std::path::Path;
use std::{fmt, fs, io};

const PREFIX: &str = "tt_";
const SECRET_BYTES: usize = 32;
const FILE_TOKEN_CHARS_MIN: usize = 16;

/// A secret that stands for one user.
#[derive(Clone)]
pub struct Token(String);

impl Token {
    /// A fresh token for the pool's first administrator.
    pub fn generate() -> Self {
        Self::of_user("admin", &random_hex(SECRET_BYTES))
    }

    /// Reads a token from a file that holds nothing else.
    pub fn read(path: &Path) -> io::Result<Self> {
        let token = Self::from(fs::read_to_string(path)?);
        if token.0.len() < FILE_TOKEN_CHARS_MIN || !token.0.bytes().all(|byte| byte.is_ascii_graphic()) {
            return Err(io::Error::other(format!(
                "{} must hold one word of at least {FILE_TOKEN_CHARS_MIN} characters; \
                 make one with `openssl rand -hex 32`",
                path.display()
            )));
        }
        Ok(token)
    }

    /// The secret itself.
    pub fn expose(&self) -> &str {
        &self.0
    }

    /// A user's token names the user, so that people can tell their tokens apart.
    pub(crate) fn of_user(user: &str, secret: &str) -> Self {
        Self(format!("{PREFIX}{user}_{secret}"))
    }

    pub(crate) fn fresh_secret() -> String {
        random_hex(SECRET_BYTES)
    }

    pub(crate) fn is_secret(text: &str) -> bool {
        text.len() == 2 * SECRET_BYTES && text.bytes().all(|byte| byte.is_ascii_hexdigit())
    }

    /// Returns a `blake3::Hash`, because that type compares in constant time.
    pub(crate) fn hash(&self) -> blake3::Hash {
        blake3::derive_key("trimtab API token", self.0.as_bytes()).into()
    }
}

impl From<String> for Token {
    fn from(text: String) -> Self {
        Self(text.trim().to_owned())
    }
}

impl fmt::Debug for Token {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Token(hidden)")
    }
}

/// Names the token with this hash to a server that knows it, and tells anybody else nothing.
pub(crate) fn id_of(token_hash: &blake3::Hash) -> blake3::Hash {
    blake3::derive_key("trimtab API token id", token_hash.as_bytes()).into()
}

/// Shows the holder of a token that its pool vouches for an authority.
pub(crate) fn sign(token_hash: &blake3::Hash, authority: &str) -> blake3::Hash {
    blake3::keyed_hash(token_hash.as_bytes(), authority.as_bytes())
}

/// `count` bytes from the operating system's generator.
pub(crate) fn random_bytes(count: usize) -> Vec<u8> {
    let mut bytes = vec![0; count];
    getrandom::fill(&mut bytes).expect("the operating system has a random number generator");
    bytes
}

/// The same, in hexadecimal.
pub(crate) fn random_hex(count: usize) -> String {
    hex::encode(random_bytes(count))
}
