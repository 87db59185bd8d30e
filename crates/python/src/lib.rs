//! `trimtab._native`: the runtime's own controller and data loader, for the package in python/.
//!
//! Only arrays and bytes cross the boundary. python/trimtab/_native.pyi gives the types.
#![cfg(feature = "extension")]

mod batches;
mod controller;

use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;

#[pymodule]
fn _native(module: &Bound<'_, PyModule>) -> PyResult<()> {
    module.add_class::<batches::Batches>()?;
    module.add_function(wrap_pyfunction!(controller::round_edges, module)?)?;
    module.add("LOGITS_PER_BIAS", trimtab_balance::LOGITS_PER_BIAS)?;
    module.add_class::<controller::Controller>()
}

fn value_error(error: impl std::fmt::Display) -> PyErr {
    PyValueError::new_err(error.to_string())
}
