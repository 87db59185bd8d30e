//! The simulator, the fault runner and the history checker.
