//! The system calls that a job's processes may not make.
//!
//! Namespaces do most of the isolating. This list closes what they leave open, and some of the kernel's riskiest
//! interfaces. A refused call fails with `ENOSYS`, which makes libraries fall back as on an older kernel.

use std::collections::BTreeMap;

use seccompiler::{
    BackendError, BpfProgram, SeccompAction, SeccompCmpArgLen, SeccompCmpOp, SeccompCondition, SeccompFilter,
    SeccompRule,
};

#[rustfmt::skip]
const REFUSED: &[libc::c_long] = &[
    // The kernel's keyrings are inherited, and may hold the credentials of the host's account.
    libc::SYS_add_key, libc::SYS_keyctl, libc::SYS_request_key,
    // These hold memory that counts toward no process.
    libc::SYS_memfd_create, libc::SYS_memfd_secret, libc::SYS_shmget, libc::SYS_msgget, libc::SYS_semget,
    libc::SYS_mq_open,
    // With these, each byte in the buffer of a socket or a pipe can hold a whole page.
    libc::SYS_splice, libc::SYS_vmsplice, libc::SYS_sendfile,
    // The scheduler may give each new session a full share of the processor.
    libc::SYS_setsid,
    // A new user namespace would have every capability. The flags of `clone3` are out of a filter's sight.
    libc::SYS_unshare, libc::SYS_setns, libc::SYS_clone3,
    // No model needs these, and they have a long record of flaws.
    libc::SYS_bpf, libc::SYS_io_uring_setup, libc::SYS_perf_event_open, libc::SYS_ptrace, libc::SYS_syslog,
    libc::SYS_userfaultfd, libc::SYS_process_vm_readv, libc::SYS_process_vm_writev, libc::SYS_pidfd_getfd,
];
/// On x86-64 a call has a second number, with this bit set.
const X32_BIT: libc::c_long = 0x4000_0000;

/// The filter, in the form that bubblewrap reads.
pub(crate) fn filter() -> Result<Vec<u8>, BackendError> {
    let if_argument = |index, operation, value: libc::c_int| {
        let condition = SeccompCondition::new(index, SeccompCmpArgLen::Dword, operation, value as u64)?;
        SeccompRule::new(vec![condition]).map(|rule| vec![rule])
    };
    let new_user = if_argument(0, SeccompCmpOp::MaskedEq(libc::CLONE_NEWUSER as u64), libc::CLONE_NEWUSER)?;
    // Some families, such as the sockets to a hypervisor, ignore network namespaces.
    let not_local = if_argument(0, SeccompCmpOp::Ne, libc::AF_UNIX)?;
    // A socket is charged for a buffer of the usual size.
    let larger_buffer = if_argument(2, SeccompCmpOp::Eq, libc::SO_SNDBUF)?;
    let rules: BTreeMap<_, _> = (REFUSED.iter().map(|&call| (call, Vec::new())))
        .chain([
            (libc::SYS_clone, new_user),
            (libc::SYS_socket, not_local),
            (libc::SYS_setsockopt, larger_buffer),
        ])
        .flat_map(|(call, rules)| [(call | X32_BIT, rules.clone()), (call, rules)])
        .collect();
    let (refuse, processor) = (SeccompAction::Errno(libc::ENOSYS as u32), std::env::consts::ARCH.try_into()?);
    let program = BpfProgram::try_from(SeccompFilter::new(rules, SeccompAction::Allow, refuse, processor)?)?;
    let encode = |op: &seccompiler::sock_filter| {
        [&op.code.to_ne_bytes()[..], &[op.jt, op.jf], &op.k.to_ne_bytes()].concat()
    };
    Ok(program.iter().flat_map(encode).collect())
}
