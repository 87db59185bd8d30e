//! Elementary functions that give the same bits on every platform, which the standard library's do not.
//!
//! They are the pure-Rust `libm`, built without its per-architecture shortcuts. The standard `sqrt` and
//! `mul_add` round exactly and are safe to use; `powi` is not.

pub use libm::{cos, exp, log as ln, pow, sin};
