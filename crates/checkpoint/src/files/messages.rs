//! The requests and replies of a host's file service.

use std::{ops::Range, sync::Arc};

use serde::{Deserialize, Serialize};
use trimtab_net::Since;

use super::arrivals::Route;
use super::changes::Changes;
use super::precedence::Reader;
use super::rooms::Use;
use super::{BlobStoreError, DiskLimit, DiskListing, FileId, Source};
use crate::{HostId, JobId};

/// The size limit of a file. Shards are much smaller, unless a single chunk is this large.
pub(super) const FILE_BYTES_MAX: usize = 5 << 30;

/// The first protocol with [`Request::Turn`] and [`Request::Echo`].
pub(super) const TURNS_PROTOCOL: u32 = 17;

/// A host, and where to reach it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Peer {
    /// The host's id.
    pub id: HostId,
    /// Where it listens.
    pub address: Arc<str>,
}

/// The host that is meant, the limit on any file that it stores, and the request.
pub(super) type Envelope = (HostId, Option<DiskLimit>, Request);

#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Request {
    /// Store the payload.
    Put(FileId),
    Read(FileId, Range<u64>, #[serde(with = "Since::<16>")] Reader),
    Check(FileId),
    /// With the fencing token of the listing that it was decided from, if there was one.
    Remove(Vec<FileId>, Option<u64>),
    /// If the flag is set, the removals that were decided from earlier listings are fenced off first.
    List(Option<JobId>, bool),
    /// Fetch the file from one of these peers, and store it, even if the caller goes away. The flag marks a last copy.
    Copy(FileId, Vec<Peer>, #[serde(with = "Since::<16>")] bool),
    /// Store the content of the first file under the second name too.
    Link(FileId, FileId),
    /// Replay these chunks of the job in the payload, and store them under the name, if there is one.
    Replay(Vec<Source>, Option<FileId>),
    /// Replay this chunk of the job in the payload, and send it.
    ReadReplayed(Source),
    /// Name the job's files, or the submissions and manifests of all jobs, without making them durable.
    Name(Option<JobId>),
    /// Like `List` of all jobs, from a caller that has the listing with this number. The second flag asks for haste.
    ListChanges(Option<u64>, bool, #[serde(with = "Since::<18>")] bool),
    /// Name the copies that are under way. Protocol 15 added this.
    Arrivals,
    /// Set aside so many bytes of memory for the next request of this connection. Ask again after [`Reply::Queued`].
    Turn(Use, JobId, u64),
    /// Send the payload back.
    Echo,
    /// Read some of a last copy that is under way from this holder too. Protocol 18 added this, and an earlier host hangs up.
    Help(FileId, Peer),
}

impl Request {
    /// The turn that its caller must ask for first. A last copy needs none, since the leader paces those.
    pub fn turn(&self) -> Option<(Use, &JobId, u64)> {
        let length = |range: &Range<u64>| range.end.saturating_sub(range.start);
        match self {
            Self::Put(id) => Some((Use::Put, &id.job, id.bytes)),
            Self::Read(id, range, Reader::Load | Reader::LateLoad) => {
                Some((Use::Load, &id.job, length(range)))
            }
            Self::Read(id, range, Reader::Other) => Some((Use::Read, &id.job, length(range))),
            Self::ReadReplayed(source) => {
                Some((Use::Replay, &source.snapshot.file.job, length(&source.snapshot.range)))
            }
            _ => None,
        }
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Reply {
    Working,
    Done,
    Listed(DiskListing),
    Failed(BlobStoreError),
    /// Another host now has this address. Storing the file here would break the planned placement of copies.
    WrongHost,
    Named(Vec<FileId>),
    /// Like `Working`, with the bytes of a copy that have arrived, the length of the compressed answer that follows, or else
    /// the number of the host's files.
    Progress(u64),
    Changed(Changes),
    Arriving(Vec<Route>),
    /// Like `Done`, with a compressed payload. Only a [`Reader::LastCopy`] gets this.
    Compressed,
    /// It is not the caller's turn yet.
    Queued,
}
