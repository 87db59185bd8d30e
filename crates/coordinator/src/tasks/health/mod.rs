//! The probes and tests whose results [`crate::state::health`] judges.

mod checkups;
mod comparisons;
pub(crate) mod links;

pub(crate) use self::checkups::follow;
