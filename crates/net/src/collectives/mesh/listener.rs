//! Routes a process's incoming mesh connections to the mesh that they are for.
//!
//! Members hear of a generation at different times, so a call may come before its mesh is joined here. It is
//! parked, within bounds of time and number. A call for a mesh that this process has left is hung up on.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;

use super::acquaintances::Acquaintances;
use crate::{Acceptor, Connection, Purpose};

const PARKED_MAX: usize = 2048;
const PARKED_TIME_MAX: Duration = Duration::from_secs(120);
const LEFT_REMEMBERED: usize = 64;

/// A mesh's id and a rank in it.
type Place = (u128, usize);

/// One for each process; clones share their state.
#[derive(Clone, Default)]
pub struct MeshListener {
    state: Arc<Mutex<State>>,
    pub(super) acquaintances: Acquaintances,
}

#[derive(Default)]
struct State {
    parked: VecDeque<Call>,
    joined: BTreeMap<Place, Arc<Notify>>,
    left: VecDeque<Place>,
}

struct Call {
    place: Place,
    from: usize,
    /// `None` for a knock.
    connection: Option<Connection>,
    parked_at: Instant,
}

impl MeshListener {
    /// Takes a connection from an [`Acceptor`]. One for any other purpose than a mesh is closed.
    pub fn deliver(&self, purpose: Purpose, connection: Connection) {
        let Purpose::Mesh { id, from, to, knock } = purpose else { return };
        self.park(id, from, to, (!knock).then_some(connection));
    }

    /// Like [`Self::deliver`], for a call that another listener has passed on. A knock has no connection.
    pub fn park(&self, id: u128, from: usize, to: usize, connection: Option<Connection>) {
        let (place, knock) = ((id, to), connection.is_none());
        let mut state = self.state.lock();
        let repeated = knock && state.parked.iter().any(|call| call.place == place && call.from == from);
        if repeated || state.left.contains(&place) {
            return;
        }
        state.parked.retain(|call| call.parked_at.elapsed() < PARKED_TIME_MAX);
        if state.parked.len() == PARKED_MAX {
            state.parked.pop_front();
        }
        state.parked.push_back(Call { place, from, connection, parked_at: Instant::now() });
        if let Some(mesh) = state.joined.get(&place) {
            mesh.notify_one();
        }
    }

    /// Delivers all that `acceptor` admits, for a process that listens for nothing but meshes.
    pub async fn serve(self, mut acceptor: Acceptor) {
        loop {
            let (purpose, connection) = acceptor.next().await;
            self.deliver(purpose, connection);
        }
    }

    /// Claims the calls to `rank` of mesh `id`. Once the claim is dropped, they are hung up on.
    pub fn register(&self, id: u128, rank: usize) -> Registration {
        let (place, called) = ((id, rank), Arc::new(Notify::new()));
        self.state.lock().joined.insert(place, called.clone());
        Registration { mesh_listener: self.clone(), place, called }
    }
}

/// A joined mesh's claim on its calls.
pub struct Registration {
    mesh_listener: MeshListener,
    place: Place,
    called: Arc<Notify>,
}

impl Registration {
    /// The next caller's rank, and its connection unless it only knocked. Cancel safe.
    pub async fn next(&mut self) -> (usize, Option<Connection>) {
        loop {
            if let Some(call) = self.take_parked() {
                return (call.from, call.connection);
            }
            self.called.notified().await;
        }
    }

    fn take_parked(&self) -> Option<Call> {
        let parked = &mut self.mesh_listener.state.lock().parked;
        parked.remove(parked.iter().position(|call| call.place == self.place)?)
    }
}

impl Drop for Registration {
    fn drop(&mut self) {
        let mut state = self.mesh_listener.state.lock();
        state.joined.remove(&self.place);
        state.parked.retain(|call| call.place != self.place);
        state.left.push_front(self.place);
        state.left.truncate(LEFT_REMEMBERED);
    }
}
