//! The part of etcd's v3 gRPC messages that we use, with the field numbers of its `rpc.proto`.
//!
//! They are declared here because generating them would make `protoc` a condition of building. A
//! `oneof` is written as optional fields, which is the same on the wire.

use prost::Message;

#[derive(Clone, Message)]
pub struct Empty {}

#[derive(Clone, Message)]
pub struct Header {
    #[prost(int64, tag = "3")]
    pub revision: i64,
    #[prost(uint64, tag = "4")]
    pub raft_term: u64,
}

/// Also a `DeleteRangeRequest`. Reads are linearizable unless they ask otherwise, and ours never do.
#[derive(Clone, Message)]
pub struct Range {
    #[prost(bytes, tag = "1")]
    pub key: Vec<u8>,
    #[prost(bytes, tag = "2")]
    pub range_end: Vec<u8>,
    /// The most keys to read, unless it is 0. A deletion leaves this and the next at 0.
    #[prost(int64, tag = "3")]
    pub limit: i64,
    /// The revision to read at; 0 is the newest.
    #[prost(int64, tag = "4")]
    pub revision: i64,
}

impl Range {
    pub fn one(key: Vec<u8>) -> Self {
        Self { key, ..Self::default() }
    }
}

#[derive(Clone, Message)]
pub struct RangeResponse {
    #[prost(message, required, tag = "1")]
    pub header: Header,
    #[prost(message, repeated, tag = "2")]
    pub kvs: Vec<KeyValue>,
    #[prost(bool, tag = "3")]
    pub more: bool,
}

#[derive(Clone, Message)]
pub struct KeyValue {
    #[prost(string, tag = "1")]
    pub key: String,
    #[prost(bytes, tag = "5")]
    pub value: Vec<u8>,
}

#[derive(Clone, Message)]
pub struct Put {
    #[prost(bytes, tag = "1")]
    pub key: Vec<u8>,
    #[prost(bytes, tag = "2")]
    pub value: Vec<u8>,
}

/// A test for equality, which is the default `result`.
#[derive(Clone, Message)]
pub struct Compare {
    #[prost(int32, tag = "2")]
    target: i32,
    #[prost(bytes, tag = "3")]
    key: Vec<u8>,
    #[prost(int64, optional, tag = "4")]
    version: Option<i64>,
    #[prost(bytes, optional, tag = "7")]
    value: Option<Vec<u8>>,
}

impl Compare {
    const TARGET_VERSION: i32 = 0;
    const TARGET_VALUE: i32 = 3;

    /// A key that does not exist has version 0, and equals no value.
    pub fn holds(key: Vec<u8>, value: Option<&[u8]>) -> Self {
        match value {
            Some(value) => {
                Self { target: Self::TARGET_VALUE, key, version: None, value: Some(value.to_vec()) }
            }
            None => Self { target: Self::TARGET_VERSION, key, version: Some(0), value: None },
        }
    }
}

#[derive(Clone, Message)]
pub struct Operation {
    #[prost(message, optional, tag = "2")]
    put: Option<Put>,
    #[prost(message, optional, tag = "3")]
    delete: Option<Range>,
}

impl Operation {
    pub fn set(key: Vec<u8>, value: Option<&[u8]>) -> Self {
        match value {
            Some(value) => Self { put: Some(Put { key, value: value.to_vec() }), delete: None },
            None => Self { put: None, delete: Some(Range::one(key)) },
        }
    }
}

#[derive(Clone, Message)]
pub struct Txn {
    #[prost(message, required, tag = "1")]
    pub compare: Compare,
    #[prost(message, required, tag = "2")]
    pub success: Operation,
}

#[derive(Clone, Message)]
pub struct TxnResponse {
    #[prost(bool, tag = "2")]
    pub succeeded: bool,
}

#[derive(Clone, Message)]
pub struct StatusResponse {
    #[prost(int64, tag = "3")]
    pub file_bytes: i64,
    #[prost(uint64, tag = "5")]
    pub raft_index: u64,
    #[prost(int64, tag = "9")]
    pub used_bytes: i64,
}

/// A request to list or to clear alarms.
#[derive(Clone, Message)]
pub struct AlarmRequest {
    #[prost(int32, tag = "1")]
    pub action: i32,
    #[prost(uint64, tag = "2")]
    pub member: u64,
    #[prost(int32, tag = "3")]
    pub alarm: i32,
}

impl AlarmRequest {
    pub const LIST: i32 = 0;
    pub const CLEAR: i32 = 2;
    pub const NO_SPACE: i32 = 1;
}

#[derive(Clone, Message)]
pub struct AlarmResponse {
    #[prost(message, repeated, tag = "2")]
    pub alarms: Vec<Alarm>,
}

#[derive(Clone, Message)]
pub struct Alarm {
    #[prost(uint64, tag = "1")]
    pub member: u64,
}

/// What an etcd cluster knows about one of its members.
#[derive(Clone, Message)]
pub struct MemberInfo {
    /// Chosen by etcd, and never used twice.
    #[prost(uint64, tag = "1")]
    pub id: u64,
    /// Empty until the member has started.
    #[prost(string, tag = "2")]
    pub name: String,
    /// Where the other members reach it.
    #[prost(string, repeated, tag = "3")]
    pub peer_urls: Vec<String>,
    /// A learner copies the log, but neither votes nor serves.
    #[prost(bool, tag = "5")]
    pub is_learner: bool,
}

#[derive(Clone, Message)]
pub struct MemberListResponse {
    #[prost(message, repeated, tag = "2")]
    pub members: Vec<MemberInfo>,
}

#[derive(Clone, Message)]
pub struct MemberAdd {
    #[prost(string, repeated, tag = "1")]
    pub peer_urls: Vec<String>,
    #[prost(bool, tag = "2")]
    pub is_learner: bool,
}

#[derive(Clone, Message)]
pub struct MemberAddResponse {
    #[prost(message, required, tag = "2")]
    pub member: MemberInfo,
    #[prost(message, repeated, tag = "3")]
    pub members: Vec<MemberInfo>,
}

/// A request to remove or promote a member.
#[derive(Clone, Message)]
pub struct MemberChange {
    #[prost(uint64, tag = "1")]
    pub id: u64,
}
