//! Prepared token files, mixtures and batches.
