//! A connection to one etcd member. Each call is sent once, and ends within its time limit.
//!
//! A connection outlasts the certificate that opened it. So the TLS files are read again whenever a call has failed.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use prost::Message;
use tonic::codegen::http::uri::PathAndQuery;
use tonic::metadata::MetadataValue;
use tonic::transport::{Certificate, Channel, ClientTlsConfig, Endpoint, Identity};
use tonic_prost::ProstCodec;

use super::wire::{self, MemberInfo};
use crate::MetaStoreError;

pub(super) const CALL_TIMEOUT: Duration = Duration::from_secs(5);
/// A member that takes longer than this for an empty read is treated as down.
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);
/// Raft silently drops a membership change while another is in progress, so the caller must retry.
const CHANGE_TIMEOUT: Duration = Duration::from_secs(1);
const DEFRAGMENT_TIMEOUT: Duration = Duration::from_secs(120);
const ANSWER_BYTES_MAX: usize = 256 << 20;

/// The PEM files for mutual TLS.
#[derive(Clone, Debug)]
pub struct EtcdTls {
    /// The authority that signed the members' certificates.
    pub authority: PathBuf,
    /// Our own certificate.
    pub certificate: PathBuf,
    /// Its private key.
    pub key: PathBuf,
}

/// An address or a certificate that cannot be used.
#[derive(Debug, thiserror::Error)]
#[error("cannot use etcd at {url}: {why}")]
pub struct EtcdSetupError {
    url: String,
    why: String,
}

/// One member of an etcd cluster. It connects on first use, and again after any failure.
#[derive(Clone)]
pub struct EtcdMember {
    url: String,
    channel: Arc<Mutex<Channel>>,
    /// The TLS files, and what the channel was made from. They are locked while they are read.
    tls: Option<Arc<tokio::sync::Mutex<(EtcdTls, Pems)>>>,
}

/// The contents of the authority, the certificate and the key.
type Pems = [Vec<u8>; 3];

impl EtcdTls {
    fn read(&self) -> Result<Pems, String> {
        let read = |file: &Path| fs::read(file).map_err(|error| format!("{}: {error}", file.display()));
        Ok([read(&self.authority)?, read(&self.certificate)?, read(&self.key)?])
    }
}

fn open_channel(url: &str, tls: Option<&Pems>) -> Result<Channel, String> {
    let endpoint = Endpoint::from_shared(url.to_owned())
        .map_err(|error| with_causes(&error))?
        .connect_timeout(CALL_TIMEOUT)
        .http2_keep_alive_interval(Duration::from_secs(10))
        .keep_alive_timeout(CALL_TIMEOUT);
    let endpoint = match (endpoint.uri().scheme_str(), tls) {
        (Some("http"), None) => endpoint,
        (Some("https"), Some([authority, certificate, key])) => {
            let config = ClientTlsConfig::new()
                .ca_certificate(Certificate::from_pem(authority))
                .identity(Identity::from_pem(certificate, key))
                .timeout(CALL_TIMEOUT);
            endpoint.tls_config(config).map_err(|error| with_causes(&error))?
        }
        _ => return Err("give https:// URLs with certificates, or http:// URLs without".into()),
    };
    Ok(endpoint.connect_lazy())
}

impl EtcdMember {
    /// `url` is the member's client URL: `https://` with `tls`, and `http://` or `unix://` without.
    pub fn new(url: &str, tls: Option<&EtcdTls>) -> Result<Self, EtcdSetupError> {
        let unusable = |why: String| EtcdSetupError { url: url.to_owned(), why };
        let pems = tls.map(EtcdTls::read).transpose().map_err(unusable)?;
        let channel = Arc::new(open_channel(url, pems.as_ref()).map_err(unusable)?.into());
        Ok(Self { url: url.to_owned(), channel, tls: tls.cloned().zip(pems).map(|tls| Arc::new(tls.into())) })
    }

    /// Has later calls use the TLS files as they are now, if they have changed and can be used. It does not wait for the disk.
    fn reload_tls(&self) {
        let Some(mut tls) = self.tls.clone().and_then(|tls| tls.try_lock_owned().ok()) else { return };
        let (url, channel) = (self.url.clone(), self.channel.clone());
        tokio::task::spawn_blocking(move || {
            if let Ok(pems) = tls.0.read()
                && pems != tls.1
                && let Ok(new) = open_channel(&url, Some(&pems))
            {
                (*channel.lock(), tls.1) = (new, pems);
            }
        });
    }

    /// The current Raft term, if this member can reach a majority right now.
    pub async fn probe(&self) -> Result<u64, MetaStoreError> {
        let nothing = wire::Range::one(b"probe".to_vec());
        let answer: wire::RangeResponse = self.call("/etcdserverpb.KV/Range", nothing, PROBE_TIMEOUT).await?;
        Ok(answer.header.raft_term)
    }

    /// The cluster's members, as of this call or later.
    pub async fn members(&self) -> Result<Vec<MemberInfo>, MetaStoreError> {
        // etcd 3.4 lists them from its own memory, which a linearizable read brings up to date.
        self.probe().await?;
        let answer: wire::MemberListResponse =
            self.call("/etcdserverpb.Cluster/MemberList", wire::Empty {}, PROBE_TIMEOUT).await?;
        Ok(answer.members)
    }

    /// The index of the newest Raft entry that this member knows to be committed.
    pub async fn raft_index(&self) -> Result<u64, MetaStoreError> {
        let answer: wire::StatusResponse =
            self.call("/etcdserverpb.Maintenance/Status", wire::Empty {}, PROBE_TIMEOUT).await?;
        Ok(answer.raft_index)
    }

    /// Adds a member with no vote. Returns its id, and all the members.
    pub async fn add_learner(&self, peer_url: &str) -> Result<(u64, Vec<MemberInfo>), MetaStoreError> {
        let request = wire::MemberAdd { peer_urls: vec![peer_url.to_owned()], is_learner: true };
        let answer: wire::MemberAddResponse =
            self.call("/etcdserverpb.Cluster/MemberAdd", request, CHANGE_TIMEOUT).await?;
        Ok((answer.member.id, answer.members))
    }

    /// Gives a learner its vote. etcd refuses while the learner is behind.
    pub async fn promote(&self, id: u64) -> Result<(), MetaStoreError> {
        self.change("/etcdserverpb.Cluster/MemberPromote", id).await
    }

    /// Removes a member for good.
    pub async fn remove(&self, id: u64) -> Result<(), MetaStoreError> {
        self.change("/etcdserverpb.Cluster/MemberRemove", id).await
    }

    pub(super) fn url(&self) -> &str {
        &self.url
    }

    pub(super) async fn range(&self, range: wire::Range) -> Result<wire::RangeResponse, MetaStoreError> {
        self.call("/etcdserverpb.KV/Range", range, CALL_TIMEOUT).await
    }

    pub(super) async fn txn(&self, txn: wire::Txn) -> Result<wire::TxnResponse, MetaStoreError> {
        self.call("/etcdserverpb.KV/Txn", txn, CALL_TIMEOUT).await
    }

    /// Adds an entry to the Raft log that changes no key.
    pub async fn write_nothing(&self) -> Result<(), MetaStoreError> {
        let nothing = wire::Range::one(b"probe".to_vec());
        self.call("/etcdserverpb.KV/DeleteRange", nothing, CALL_TIMEOUT).await.map(|wire::Empty {}| ())
    }

    /// Shrinks the member's file, if compaction has freed a tenth of it. The member answers nothing meanwhile.
    pub(super) async fn defragment(&self) -> Result<(), MetaStoreError> {
        let status: wire::StatusResponse =
            self.call("/etcdserverpb.Maintenance/Status", wire::Empty {}, CALL_TIMEOUT).await?;
        if status.used_bytes > status.file_bytes / 10 * 9 {
            return Ok(());
        }
        let method = "/etcdserverpb.Maintenance/Defragment";
        self.call(method, wire::Empty {}, DEFRAGMENT_TIMEOUT).await.map(|wire::Empty {}| ())
    }

    /// Lets the cluster take writes again. A member that is still full raises its alarm anew.
    pub(super) async fn clear_space_alarms(&self) -> Result<(), MetaStoreError> {
        let ask = async |action, member| {
            let request = wire::AlarmRequest { action, member, alarm: wire::AlarmRequest::NO_SPACE };
            self.call::<wire::AlarmResponse>("/etcdserverpb.Maintenance/Alarm", request, CALL_TIMEOUT).await
        };
        for alarm in ask(wire::AlarmRequest::LIST, 0).await?.alarms {
            ask(wire::AlarmRequest::CLEAR, alarm.member).await?;
        }
        Ok(())
    }

    async fn change(&self, method: &'static str, id: u64) -> Result<(), MetaStoreError> {
        let request = wire::MemberChange { id };
        self.call(method, request, CHANGE_TIMEOUT).await.map(|wire::Empty {}| ())
    }

    async fn call<Answer: Message + Default + 'static>(
        &self,
        method: &'static str,
        message: impl Message + 'static,
        limit: Duration,
    ) -> Result<Answer, MetaStoreError> {
        let mut request = tonic::Request::new(message);
        // With this header, a member that has no leader fails the call at once instead of waiting for one.
        request.metadata_mut().insert("hasleader", MetadataValue::from_static("true"));
        let channel = self.channel.lock().clone();
        let mut client = tonic::client::Grpc::new(channel).max_decoding_message_size(ANSWER_BYTES_MAX);
        let call = async {
            client.ready().await.map_err(|error| with_causes(&error))?;
            let answer =
                client.unary(request, PathAndQuery::from_static(method), ProstCodec::default()).await;
            answer.map(tonic::Response::into_inner).map_err(|status| {
                match std::error::Error::source(&status) {
                    Some(cause) => with_causes(cause),
                    None => status.message().to_owned(),
                }
            })
        };
        let answer =
            tokio::time::timeout(limit, call).await.unwrap_or_else(|_| Err(format!("silent for {limit:?}")));
        answer
            .inspect_err(|_| self.reload_tls())
            .map_err(|why| MetaStoreError(format!("etcd at {}: {why}", self.url)))
    }
}

/// tonic's own messages say no more than "transport error".
fn with_causes(error: &dyn std::error::Error) -> String {
    let mut messages: Vec<_> =
        std::iter::successors(Some(error), |error| error.source()).map(ToString::to_string).collect();
    messages.dedup();
    messages.join(": ")
}
