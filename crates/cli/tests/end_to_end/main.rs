//! The real program, with real processes, sockets and disks.

mod archive;
mod bad_input;
mod budgets;
mod cluster;
mod confirmed_jobs;
mod etcd;
mod folders;
mod fork;
mod gradient_log;
mod history;
mod integrity;
mod isolation;
mod job_ids;
mod job_process;
mod late_orders;
mod launchers;
mod logs;
mod lost_data;
mod machines;
mod old_version;
mod other_users;
mod pool;
mod run;
mod save_every;
mod security;
mod support;
