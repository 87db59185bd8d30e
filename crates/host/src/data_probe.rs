//! Reads a little of a job's data on the leader's request, in a job process that does nothing else.
//!
//! Invariant: the process ends when the leader hangs up, so a read that never returns leaves nothing behind.

use bytes::Bytes;
use trimtab_job::JobError;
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
        let batches = job.batches(job.open_data(&data_roots)?)?;
        let sequences = batches.sequences(step);
        for sequence in (0..sequences).step_by(sequences.div_ceil(SEQUENCES_MAX)) {
            batches.read(step, sequence)?;
        }
        Ok::<_, JobError>(())
    };
    // A crash says nothing about the data, and the job's next generation reports it.
    host.config.machine.platform.compute(read).await.unwrap_or(Ok(())).map_err(|error| error.to_string())
}
