//! The main loop of a server: it runs for election, leads for one term, and starts over.

use std::sync::Arc;

use futures::FutureExt;
use tokio::sync::watch;
use trimtab_checkpoint::format::LaterFormat;
use trimtab_metastore::MetaStoreError;
use trimtab_net::Acceptor;

use crate::api::leader::Leader;
use crate::config::CoordinatorConfig;
use crate::error::Deposed;
use crate::state::register::Memory;
use crate::state::{Event, State};
use crate::store::{POLL, TermStore};
use crate::tasks::election::reach::{self, Callers, Reach};
use crate::tasks::election::{self, Tenure};
use crate::tasks::jobs::{self, handover, records};
use crate::tasks::membership;
use crate::tasks::register::{self, upkeep};
use crate::tasks::repair::{Repairer, copier, sweep};
use crate::tasks::term::Term;

/// What this server is at the moment.
#[derive(Clone, Default)]
pub enum Role {
    /// No leader is known to be ready.
    #[default]
    Electing,
    /// Another server holds the lease.
    Following {
        /// Where its API listens.
        api_url: String,
    },
    /// This one leads, and has compared the store with the hosts' disks.
    Leading(Leader),
}

/// Runs for election and leads whenever it wins, until the future is dropped. Hosts connect to `acceptor`.
///
/// It ends only if a later release has led the pool.
#[inline(never)] // Like the box, this keeps callers from compiling the future again.
pub fn serve(
    config: CoordinatorConfig,
    acceptor: Acceptor,
    role: watch::Sender<Role>,
) -> futures::future::BoxFuture<'static, LaterFormat> {
    Box::pin(run(config, acceptor, role))
}

async fn run(config: CoordinatorConfig, mut acceptor: Acceptor, role: watch::Sender<Role>) -> LaterFormat {
    let (config, memory) = (Arc::new(config), Memory::default());
    let mut round = 0_u64;
    loop {
        let term_id = u128::from(config.nonce) << 64 | u128::from(round);
        round += 1;
        let callers = Callers::default();
        let follow = |api_url| drop(role.send_replace(Role::Following { api_url }));
        let lease = tokio::select! {
            biased;
            lease = election::win(&config, term_id, &callers, follow) => match lease {
                Ok(lease) => lease,
                Err(later) => return later,
            },
            never = callers.turn_away(&mut acceptor, &config.endpoint) => match never {},
            never = register::observe(&*config.store, &memory) => match never {},
        };
        role.send_replace(Role::Electing);
        tracing::info!(server = config.server_id, "leading");
        let (tenure, kept) = watch::channel(election::Tenure::begin());
        let reach = Reach::default();
        let stopped = tokio::select! {
            biased;
            stopped = election::hold(&config, lease, &tenure, &reach) => Ok(stopped),
            why = lead(&config, term_id, &memory, kept, &reach, &mut acceptor, &role) => Err(why),
        };
        role.send_replace(Role::Electing);
        match stopped {
            Ok(Ok((held, successor))) => election::give_way(&*config.store, &held, &successor).await,
            Ok(Err(why)) => tracing::warn!("no longer leading: {why}"),
            Err(why) => tracing::warn!("starting afresh: {why}"),
        }
        tokio::time::sleep(POLL).await;
    }
}

/// Leads until the store differs from what this term expects, or the future is dropped.
async fn lead(
    config: &Arc<CoordinatorConfig>,
    id: u128,
    memory: &Memory,
    tenure: watch::Receiver<Tenure>,
    reach: &Reach,
    acceptor: &mut Acceptor,
    role: &watch::Sender<Role>,
) -> Deposed {
    let term = begin(config, id, memory, tenure).await;
    let Ok(term) = term.inspect_err(|error| tracing::warn!("cannot read the records: {error}")) else {
        return Deposed;
    };
    let _ends_with_this_future = term.over.clone().drop_guard();

    let work = async {
        // A store that was rolled back looks healthy until it is compared with the disks.
        membership::await_hosts(&term).await;
        // A pass over many files computes for seconds, and this task also renews the lease and hears the hosts.
        let (first, mut repairer) = (Repairer::new(term.clone()), Repairer::new(term.clone()));
        config.platform.compute(async move { first.reconcile().await }).await.map_err(|_| Deposed)??;
        let repair = async {
            config.platform.compute(async move { repairer.run().await }).await.map_err(|_| Deposed)?
        };
        register::publish(&term).await?;
        term.handle(Event::TakeOver {
            data_roots: &config.data_roots,
            now_s: (config.platform.unix_time_s)(),
        });
        let restores = sweep::await_restores(&term).map(Ok);
        role.send_replace(Role::Leading(Leader::new(term.clone())));
        futures::try_join!(jobs::run(&term).map(Ok), restores, repair, membership::remember(&term))
    };
    let copying = term.clone();
    tokio::select! {
        biased;
        () = term.over.cancelled() => {}
        () = membership::admit(&term, acceptor) => {}
        never = reach::count_hosts(&term, reach) => match never {},
        never = reach::call_hosts(&term, reach) => match never {},
        _ = upkeep::clear_lapses(&term) => {}
        _ = config.platform.compute(async move { copier::run(&copying).await }) => {}
        _ = work => {}
    }
    Deposed
}

/// Reads the jobs, the hosts, the schedule and the register from the metadata store.
async fn begin(
    config: &Arc<CoordinatorConfig>,
    id: u128,
    memory: &Memory,
    tenure: watch::Receiver<Tenure>,
) -> Result<Arc<Term>, MetaStoreError> {
    let (store, mut state) = (
        TermStore::new(config.store.clone()),
        State::new((config.policy)(), config.expected_hosts, config.trains, memory),
    );
    state.began_ms = ((config.platform.unix_time_s)() * 1e3) as u64;
    (state.jobs, ()) =
        futures::try_join!(records::load(&store, config.platform), membership::load(&store, &mut state))?;
    handover::load(&*store.inner, &mut state, (config.platform.unix_time_s)()).await?;
    register::load(&store, &mut state).await?;
    Ok(Arc::new(Term::new(id, config.clone(), tenure, store, state)))
}
