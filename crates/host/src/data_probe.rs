//! Reads a little of each of a job's inputs on the leader's request, in a job process that does nothing else.
//!
//! Invariant: the process ends when the leader hangs up, so a read that never returns leaves nothing behind.

use bytes::Bytes;
use trimtab_job::{EvalSet, JobError};
use trimtab_net::{Connection, ConnectionError};
use trimtab_protocol::MESSAGE_BYTES_MAX;
use trimtab_protocol::data_probe::{Answer, Request};

use crate::Host;
use crate::job_process::{FromJob, Starter, ToJob};

/// Enough that not all of them are likely to be cached.
const SEQUENCES_MAX: usize = 64;

/// Serves a connection that was made for [`trimtab_net::Purpose::DataProbe`].
pub(crate) async fn serve(starter: Starter, connection: Connection) -> Result<(), ConnectionError> {
    let (mut sender, mut receiver) = connection.split();
    let (request, _) = receiver.receive::<Request>(MESSAGE_BYTES_MAX).await?;
    receiver.set_timeout(None);
    let mut process = starter.start();
    process.send(ToJob::ProbeData(request));
    loop {
        tokio::select! {
            biased;
            hung_up = receiver.receive::<()>(0) => return hung_up.map(drop),
            message = process.receive() => match message {
                Ok(FromJob::DataProbed(answer)) => return sender.send(&answer, Bytes::new()).await,
                Ok(_) => {}
                Err(_) => return Err(ConnectionError::Closed),
            },
        }
    }
}

/// The work itself, in the job's process.
pub(crate) async fn read(host: &Host, Request { job, data_roots, step }: Request) -> Answer {
    let read = async move {
        let data = job.open_data(&data_roots)?;
        let some_of = |sequences: usize| (0..sequences).step_by(sequences.div_ceil(SEQUENCES_MAX).max(1));
        let batches = job.batches(data.clone())?;
        some_of(batches.sequences(step)).try_for_each(|sequence| batches.read(step, sequence).map(drop))?;
        for EvalSet { sample, .. } in job.spec.open_eval_sets(&data)? {
            some_of(sample.sequences()).try_for_each(|sequence| sample.read(sequence).map(drop))?;
        }
        // A job that has saved a step no longer needs its initial weights.
        if step == 1 && job.spec.fork.is_none() {
            job.import(data.opener())?;
        }
        Ok::<_, JobError>(())
    };
    // A crash says nothing about the data, and the job's next generation reports it.
    host.config.machine.platform.compute(read).await.unwrap_or(Ok(())).map_err(|error| error.to_string())
}
