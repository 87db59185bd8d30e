//! Fixed-order kernels, exact sums and random numbers.

pub mod math;
mod precision;
mod random;

pub use precision::Precision;
pub use random::Random;
