//! Reserves ports for a cluster, so that they stay free while its processes restart.
//!
//! The supervisor keeps a socket bound to each port and never listens on it. Linux lets a second socket bind
//! and listen there if both set SO_REUSEADDR, but never assigns the port to a socket that asks for any free
//! one. Clusters that start at the same time therefore cannot collide, and a dead process's port refuses
//! connections.

use std::io;
use std::net::Ipv4Addr;

use tokio::net::TcpSocket;

/// Below the range from which the kernel numbers outgoing connections, so that ports are usually still
/// free when a stopped cluster starts again.
const PORTS: std::ops::Range<u16> = 10_000..32_000;
const TRIES_MAX: usize = 1_000;

/// Consecutive ports, held until this is dropped.
pub struct Reservation {
    pub first: u16,
    _sockets: Vec<TcpSocket>,
}

impl Reservation {
    /// Holds `count` ports: those from `last_time` on if they are free, or else any.
    pub fn new(count: u16, last_time: Option<u16>) -> io::Result<Self> {
        let mut outcome = match last_time {
            Some(first) => Self::at(first, count, true),
            None => Err(io::ErrorKind::AddrInUse.into()),
        };
        for _ in 0..TRIES_MAX {
            if !outcome.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::AddrInUse) {
                break;
            }
            let offset = getrandom::u32().map_err(io::Error::other)? as usize % PORTS.len();
            outcome = Self::at(PORTS.start + offset as u16, count, false);
        }
        outcome
    }

    /// Holds exactly these. `again` overlooks the closed connections that the last run left waiting on these ports.
    pub fn at(first: u16, count: u16, again: bool) -> io::Result<Self> {
        let hold = |offset| {
            let socket = TcpSocket::new_v4()?;
            socket.set_reuseaddr(again)?;
            socket.bind((Ipv4Addr::UNSPECIFIED, first.saturating_add(offset)).into())?;
            socket.set_reuseaddr(true)?;
            Ok(socket)
        };
        Ok(Self { first, _sockets: (0..count).map(hold).collect::<io::Result<_>>()? })
    }
}

#[cfg(test)]
mod tests {
    use std::net::{TcpListener, TcpStream};

    use super::*;

    #[test]
    fn a_held_port_serves_its_process_and_no_other_cluster() {
        let held = Reservation::new(2, None).unwrap();
        let address = (Ipv4Addr::LOCALHOST, held.first + 1);
        assert!(TcpStream::connect(address).is_err());
        assert!(Reservation::at(held.first + 1, 1, false).is_err());

        let _listener = TcpListener::bind(address).unwrap();
        assert!(TcpStream::connect(address).is_ok());
        assert_ne!(Reservation::new(2, Some(held.first)).unwrap().first, held.first);
    }
}
