//! Fixed-order kernels, exact sums and random numbers.
