//! The socket to one Python process.
//!
//! Invariant: a reply is bounded in size and in time, however it is cut up or delayed.

use std::io::{self, ErrorKind, IoSlice, Read, Write};
use std::mem::MaybeUninit;
use std::os::fd::{BorrowedFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::time::{Duration, Instant};

use rustix::net::{SendAncillaryBuffer, SendAncillaryMessage, SendFlags, sendmsg};
use serde::{Serialize, de::DeserializeOwned};

use crate::protocol::Outcome;

const TICK: Duration = Duration::from_millis(500);
/// Requests are far smaller than a socket's buffer, so only a process that never reads can make a write wait.
const WRITE_TIMEOUT: Duration = Duration::from_secs(5);
const REPLY_BYTES_MAX: usize = 1 << 20;
const ERROR_CHARACTERS_MAX: usize = 6000;

/// Why a process gave no usable reply.
#[derive(Debug)]
pub enum Failure {
    /// What the process says went wrong, or what is wrong with its reply.
    Message(String),
    TimedOut,
    Closed,
}

impl From<io::Error> for Failure {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            ErrorKind::BrokenPipe | ErrorKind::ConnectionReset => Self::Closed,
            _ => Self::Message(format!("cannot reach the model's process: {error}")),
        }
    }
}

pub fn malformed(what: impl std::fmt::Display) -> Failure {
    Failure::Message(format!("the model's process sent a malformed reply: {what:.200}"))
}

pub struct Connection(UnixStream);

impl Connection {
    /// Also returns the other end.
    pub fn new() -> io::Result<(Self, OwnedFd)> {
        let (ours, theirs) = UnixStream::pair()?;
        ours.set_read_timeout(Some(TICK))?;
        ours.set_write_timeout(Some(WRITE_TIMEOUT))?;
        Ok((Self(ours), theirs.into()))
    }

    pub fn send(&mut self, message: &impl Serialize) -> Result<(), Failure> {
        let body = serde_json::to_vec(message).expect("a request has only strings as keys");
        Ok(self.0.write_all(&[&(body.len() as u32).to_le_bytes()[..], &body].concat())?)
    }

    pub fn send_descriptors(&self, descriptors: [BorrowedFd; 2]) -> io::Result<()> {
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(2))];
        let mut control = SendAncillaryBuffer::new(&mut space);
        control.push(SendAncillaryMessage::ScmRights(&descriptors));
        Ok(sendmsg(&self.0, &[IoSlice::new(&[0])], &mut control, SendFlags::NOSIGNAL).map(drop)?)
    }

    /// Takes the time that it waits from `time_left`.
    pub fn receive<Value: DeserializeOwned>(&mut self, time_left: &mut Duration) -> Result<Value, Failure> {
        let mut length = [0; 4];
        self.read(&mut length, time_left)?;
        let length = u32::from_le_bytes(length) as usize;
        if length > REPLY_BYTES_MAX {
            return Err(malformed(format_args!("it has {length} bytes")));
        }
        let mut body = vec![0; length];
        self.read(&mut body, time_left)?;
        match serde_json::from_slice(&body).map_err(|error| malformed(error.to_string()))? {
            Outcome::Ok(value) => Ok(value),
            Outcome::Error(text) => {
                // It will be printed on other people's terminals.
                let printable = text.chars().filter(|&it| it == '\n' || !it.is_control());
                Err(Failure::Message(printable.take(ERROR_CHARACTERS_MAX).collect()))
            }
        }
    }

    fn read(&mut self, mut bytes: &mut [u8], time_left: &mut Duration) -> Result<(), Failure> {
        while !bytes.is_empty() {
            let began = Instant::now();
            match self.0.read(bytes) {
                Ok(0) => return Err(Failure::Closed),
                Ok(count) => bytes = &mut bytes[count..],
                Err(error) if matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::Interrupted) => {}
                Err(error) => return Err(error.into()),
            }
            // The time for which this whole host was frozen is not the model's.
            *time_left = time_left.checked_sub(began.elapsed().min(TICK)).ok_or(Failure::TimedOut)?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn receive(bytes: &[u8]) -> Result<u32, Failure> {
        let (mut connection, theirs) = Connection::new().unwrap();
        let mut theirs = UnixStream::from(theirs);
        theirs.write_all(bytes).unwrap();
        connection.receive(&mut (3 * TICK))
    }

    fn framed(body: &str) -> Vec<u8> {
        [&(body.len() as u32).to_le_bytes(), body.as_bytes()].concat()
    }

    #[test]
    fn a_reply_is_bounded_in_size_and_time_and_cannot_drive_a_terminal() {
        assert_eq!(receive(&framed(r#"{"ok": 7}"#)).unwrap(), 7);
        assert!(matches!(receive(&framed(r#"{"ok": 7}"#)[..6]), Err(Failure::TimedOut)));
        assert!(
            matches!(receive(&[255; 4]), Err(Failure::Message(text)) if text.contains("4294967295 bytes"))
        );
        assert!(matches!(receive(&framed(r#"{"ok": -1}"#)), Err(Failure::Message(_))));
        let error = receive(&framed(r#"{"error": "a\u001b[2J\nb"}"#));
        assert!(matches!(error, Err(Failure::Message(text)) if text == "a[2J\nb"));
    }
}
