//! The part of etcd's v3 gRPC messages that we use, with the field numbers of its `rpc.proto`.
//!
//! They are declared here because generating them would make `protoc` a condition of building. A
//! `oneof` is written as optional fields, which is the same on the wire.

use prost::Message;

#[derive(Clone, Message)]
pub struct Empty {}

#[derive(Clone, Message)]
pub struct Header {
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
}

#[derive(Clone, Message)]
pub struct RangeResponse {
    #[prost(message, required, tag = "1")]
    pub header: Header,
    #[prost(message, repeated, tag = "2")]
    pub kvs: Vec<KeyValue>,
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
            None => Self { put: None, delete: Some(Range { key, range_end: Vec::new() }) },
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
    #[prost(uint64, tag = "5")]
    pub raft_index: u64,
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
