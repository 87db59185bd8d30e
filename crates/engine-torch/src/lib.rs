//! The engine for a user's own PyTorch model.
//!
//! The model runs in Python processes inside the job's sandbox. One of them builds the model, and forks the
//! single-threaded *workers* that compute. The step, the gradient sums and all state stay in the host.
//!
//! - The host trusts nothing that a worker sends, and every wait for one has a time limit.
//! - After any failure all the processes are killed, and every call returns that first error.
//! - The Python side is `python/trimtab/torch/_worker`. journal/decisions/pytorch/pytorch-engine.md gives the reasons
//!   for this design.

mod connection;
mod engine;
mod kept;
mod memory;
mod output;
mod pass;
mod protocol;
mod routers;
pub mod sandbox;
mod self_test;
mod workers;

pub use engine::{TorchEngine, probe};

/// The Python files that a job's sandbox must have on its import path.
pub fn support_files() -> Vec<(String, Vec<u8>)> {
    const FILES: &[(&str, &str)] = include!(concat!(env!("OUT_DIR"), "/python_files.rs"));
    // The real packages import the extension module, which a worker has no use for.
    let packages = [
        // Collecting garbage takes a fifth of the time of importing PyTorch. `_worker/__main__.py` undoes this.
        ("trimtab/__init__.py", "import gc\nTHRESHOLDS = gc.get_threshold()\ngc.set_threshold(100_000)\n"),
        (
            "trimtab/torch/__init__.py",
            "from ._experts import Experts, UnsupportedModel\n\
          from ._reporting import add_loss, current_step, log_metric, set_current_step\n",
        ),
    ];
    FILES.iter().chain(&packages).map(|&(path, text)| (path.into(), text.into())).collect()
}
