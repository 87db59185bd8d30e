//! Passing the sockets on which other hosts call from a host to its job's process, one in each datagram.

use std::io::{self, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::AsFd;

use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer, SendAncillaryMessage,
    SendFlags, recvmsg, sendmsg,
};
use serde::{Deserialize, Serialize};
use tokio::io::Interest;
use tokio::net::UnixDatagram;
use trimtab_net::{Connection, Endpoint, Purpose};

use super::MeshCall;

const LABEL_BYTES_MAX: usize = 64;
const ANCILLARY_BYTES: usize = rustix::cmsg_space!(ScmRights(1));

#[derive(Serialize, Deserialize)]
struct Label {
    mesh_id: u128,
    from: usize,
    to: usize,
    must_encrypt: bool,
}

pub(super) async fn send(channel: &UnixDatagram, call: MeshCall) -> io::Result<()> {
    let MeshCall { mesh_id, from, to, connection } = call;
    let (socket, must_encrypt) = connection.and_then(Connection::into_socket).unzip();
    let label = Label { mesh_id, from, to, must_encrypt: must_encrypt == Some(true) };
    let label = postcard::to_stdvec(&label).map_err(io::Error::other)?;
    let sockets = Vec::from_iter(socket.as_ref().map(AsFd::as_fd));
    let send = || {
        let mut space = [MaybeUninit::uninit(); ANCILLARY_BYTES];
        let mut ancillary = SendAncillaryBuffer::new(&mut space);
        if !sockets.is_empty() {
            ancillary.push(SendAncillaryMessage::ScmRights(&sockets));
        }
        Ok(sendmsg(channel, &[IoSlice::new(&label)], &mut ancillary, SendFlags::NOSIGNAL)?)
    };
    channel.async_io(Interest::WRITABLE, send).await.map(drop)
}

/// A call whose socket this process had no descriptor left for arrives as a knock, and its dialler sees it close.
pub(super) async fn receive(channel: &UnixDatagram, endpoint: &Endpoint) -> io::Result<MeshCall> {
    let mut label = [0; LABEL_BYTES_MAX];
    let receive = || {
        let mut space = [MaybeUninit::uninit(); ANCILLARY_BYTES];
        let mut ancillary = RecvAncillaryBuffer::new(&mut space);
        recvmsg(channel, &mut [IoSliceMut::new(&mut label)], &mut ancillary, RecvFlags::CMSG_CLOEXEC)?;
        Ok(ancillary.drain().find_map(|message| match message {
            RecvAncillaryMessage::ScmRights(mut sockets) => sockets.next(),
            _ => None,
        }))
    };
    let socket = channel.async_io(Interest::READABLE, receive).await?;
    let Label { mesh_id, from, to, must_encrypt } = postcard::from_bytes(&label).map_err(io::Error::other)?;
    let purpose = Purpose::Mesh { id: mesh_id, from, to, knock: false };
    let connection = socket.map(|socket| endpoint.adopt(socket, purpose, must_encrypt)).transpose()?;
    Ok(MeshCall { mesh_id, from, to, connection })
}
