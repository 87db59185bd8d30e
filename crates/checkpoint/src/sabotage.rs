//! Planted bugs, which prove that the fault tests can fail, and the hook by which they imitate faulty hardware.
//!
//! Without the cargo feature `sabotage`, which only the simulator turns on, [`planted`] is the constant
//! `false` and nothing can change it. With it, a bug is planted on one thread: the simulator runs a whole
//! cluster on each, and no file, flag or variable of the environment is ever read.

/// A mistake that a training runtime could plausibly make.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Bug {
    /// A step is committed when each shard is on its writer's disk alone.
    CommitBeforeSecondCopy,
    /// Files are acknowledged without being synced.
    NoFsync,
    /// A commit overwrites the job's record, whatever generation and step that holds.
    NoFencing,
    /// A new generation starts with a fresh controller.
    ControllerNotRestored,
    /// An expert processes one row twice.
    RepeatedRow,
    /// A replica of whole layers sends its gradient sums before its last microbatch has added to them.
    SumsLeaveBeforeTheLastVisit,
    /// A microbatch that runs again also adds to the layers that have it.
    ReplayAddsEverywhere,
    /// What was in a lost host's sums does not run again.
    LostSumsStillCount,
    /// The sums of a lot that is carried over are added twice.
    LotCountedTwice,
    /// Those of its first experts are left out.
    LotPartlyAdded,
    /// A step's lots are freed by its update, before that has a copy.
    LotFreedByTheUpdate,
    /// A delivery copies the sums without waiting for all of its microbatches to have added to them.
    LotCopiedUnaligned,
    /// A delivery copies sums that have already left for their owners.
    LotCopiedAfterTheReduction,
    /// A delivery replaces the last one before it has its second copy.
    LotFreedBeforeItsSuccessorIsMirrored,
    /// Revisions of the register that are newer than the store's are ignored.
    TrustsAnOldStore,
    /// Hosts expect every job to need no disk. The disk limit must make up for that.
    DiskNotEstimated,
    /// A file's name claims the step before it as committed, even if that step was skipped.
    SkippedStepsCountAsSaved,
    /// A leader that was frozen answers at once, if the store still has its lease.
    TrustsAnOldLease,
    /// The files of an interrupted fork are swept away while their writer may still write its record.
    SweepsUnfenced,
    /// A leader that was frozen goes on with a sweep, and no host fences it off.
    SweepsWithALapsedLease,
    /// Entries are added to a gradient log that one of its holders has lost.
    ContinuesAnIncompleteLog,
    /// A sealed file leaves one disk without having reached another.
    MovesWithoutCopying,
    /// Rank 0 waits for the commit of a step that it has not reported.
    PreparedStepIsNotReported,
    /// Hosts take the order to start a generation, and then neither work nor report.
    GenerationNeverBegins,
    /// A host removes a file once it is done with it, although the manifest still names it.
    RemovesOnOneHostsView,
    /// A generation places its copies as if spot hosts were stable.
    TrustsSpotHosts,
    /// A successor is started as soon as its predecessor's last step is known, before that step is committed.
    HandsOverBeforeTheCommit,
    /// A new leader adopts any generation that the job's record names, even in a store that has forgotten its fence.
    AdoptsAFencedGeneration,
    /// A new leader commits an adopted generation's first step on rank 0's word alone.
    TrustsAnAdoptedStep,
    /// A host is released although a successor is about to start on it.
    ReleasesASuccessorsHost,
    /// An adopted step, a fork or a restore counts the copies on hosts that have a notice.
    ConfirmsOnLeavingHosts,
    /// A hand-over counts the copies on drained hosts.
    HandsOverToDrainedHosts,
    /// A hand-over takes the hosts that are connected for all that there are.
    CountsOnlyConnectedReceivers,
    /// A spot host is let go although nobody has reread the copy that it leaves alone.
    TrustsASpotHostsPartner,
    /// A hand-over takes all history for part of the newest step.
    HandsHistoryOverFirst,
}

#[cfg(feature = "sabotage")]
thread_local! {
    static PLANTED: std::cell::Cell<Option<Bug>> = const { std::cell::Cell::new(None) };
}

/// Plants `bug` on this thread, in place of the last.
#[cfg(feature = "sabotage")]
pub fn plant(bug: Option<Bug>) {
    PLANTED.set(bug);
}

/// Whether the caller should make the mistake.
#[cfg(feature = "sabotage")]
pub fn planted(bug: Bug) -> bool {
    PLANTED.get() == Some(bug)
}

/// Whether the caller should make the mistake: never, in this build.
#[cfg(not(feature = "sabotage"))]
pub const fn planted(_: Bug) -> bool {
    false
}

/// Lets a fault test damage what one host computes or holds. The program itself only ever uses [`NO_TAMPERING`].
pub type Tamper = fn(TamperSite, &mut [u8]);

/// Leaves everything as it is.
pub const NO_TAMPERING: Tamper = |_, _| ();

/// What is offered to a [`Tamper`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TamperSite {
    /// Floating-point values that a unit has just computed.
    UnitResult,
    /// A chunk's weights and optimizer state, before each update.
    State,
    /// The same after the update, when it has been hashed and waits to be saved.
    Snapshot,
    /// The experts that the fastest instructions have just chosen.
    Choices,
    /// What goes into the named calculation between two units, or comes out of it.
    Calculation(&'static str),
}
