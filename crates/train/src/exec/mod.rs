//! How a host runs a step. One thread polls the step's futures, which only pass messages and hand out tasks. All
//! arithmetic runs on the compute pool, so a message never waits for it.

mod address;
mod peers;
mod pool;
mod queue;
mod timing;
mod urgency;

pub(crate) use address::{Address, Place, SamplePiece, TreeEdge};
pub(crate) use peers::{Peers, decode, encode};
pub use pool::{COMPUTE_NICE, Compute, TaskRunner};
pub(crate) use pool::{ComputePool, Priority, URGENT};
pub use timing::{Clocks, TIMELINE_TARGET};
pub(crate) use timing::{Phase, Spent, Task, Timer};
