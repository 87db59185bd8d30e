//! How this process gets its memory, and how much of it a job may take.

pub mod allocator;
pub mod cgroup;
pub mod memory;
