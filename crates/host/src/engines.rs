//! The processes of a job's own model on this host.
//!
//! They take seconds to start, so they outlive their generation. Invariants:
//! - They end with the job's process.
//! - Code that no administrator submitted runs only in a sandbox, whatever the leader has ordered.
//! - The model trains only after its self-test has given the job's reference.

use std::sync::Arc;

use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use trimtab_engine_torch::sandbox::{Contents, Limits, Sandbox};
use trimtab_engine_torch::{TorchEngine, support_files};
use trimtab_job::{Job, SelfTest};
use trimtab_model::Engine;
use trimtab_model::torch::Kernels;
use trimtab_net::Platform;
use trimtab_protocol::Fault;

use crate::job_process::JobConfig;

/// The message becomes part of the job's record and of its log.
const MESSAGE_CHARS_MAX: usize = 3000;

/// Remembers the model that is still warm.
#[derive(Default)]
pub(crate) struct Engines {
    warm: Mutex<Option<Arc<Processes>>>,
    /// A generation holds a clone while it waits for the environment to be inspected.
    inspecting: Arc<()>,
}

struct Processes {
    platform: String,
    sandbox: Arc<Sandbox>,
    engine: Arc<TorchEngine>,
    /// It starts when it is first awaited, and goes on even if that generation ends.
    digest: Shared<BoxFuture<'static, Result<blake3::Hash, Fault>>>,
}

/// One generation's use of a job's own model.
pub(crate) struct OwnModel(Arc<Processes>);

impl Engines {
    /// Kills the warm processes if one of them has failed, which ends every call that waits for the others.
    pub fn close_if_failed(&self) {
        if let Some(failed) = self.warm.lock().take_if(|warm| warm.engine.has_failed()) {
            failed.sandbox.close();
        }
    }

    /// The inspection has no limit of its own. The leader ends a generation that waits long for it.
    pub fn is_starting_python(&self) -> bool {
        Arc::strong_count(&self.inspecting) > 1
    }

    pub fn is_building_model(&self) -> bool {
        self.warm.lock().as_ref().is_some_and(|warm| warm.digest.peek().is_none())
    }

    /// `None` for a job of the built-in model.
    pub async fn own_model(&self, config: &JobConfig, job: &Arc<Job>) -> Result<Option<OwnModel>, Fault> {
        let Some(torch) = &job.spec.torch else { return Ok(None) };
        self.close_if_failed();
        if let Some(warm) = self.warm.lock().clone() {
            return Ok(Some(OwnModel(warm)));
        }
        let upload = job.upload.clone().filter(|upload| job.spec.check_code(Some(&upload.code)).is_ok());
        let upload =
            upload.ok_or_else(|| Fault::Refused("the job's code is not what `model.digest` names".into()))?;
        let (python, name) = (config.python.clone(), torch.environment.clone());
        let (is_trusted, code) = (upload.is_trusted, upload.code.clone());
        let inspect = move || {
            let (environment, isolation) = python.open(&name, is_trusted)?;
            Ok((environment.versions_for(&code), environment, isolation))
        };
        let inspecting = self.inspecting.clone();
        let inspected = tokio::task::spawn_blocking(inspect).await.map_err(|_| Fault::Panicked)?;
        drop(inspecting);
        let (versions, environment, isolation) = inspected.map_err(Fault::Unsuitable)?;

        let (threads, meter) = (config.info.threads, config.machine.memory_meter);
        let host_limit_bytes = meter.map_or(config.info.memory_bytes, |meter| meter.limit_bytes);
        let memory_bytes = torch.memory_limit_bytes(host_limit_bytes);
        let limits = Limits { memory_bytes, cores: threads };
        let contents = Contents { code: upload.code, support: support_files() };
        let sandbox = Sandbox::new(environment, isolation, contents, limits);
        let sandbox = Arc::new(sandbox.map_err(|error| Fault::Unsuitable(error.to_string()))?);
        if let Some(meter) = meter {
            sandbox.share_memory_with(meter.live_bytes);
        }
        let engine = TorchEngine::new(job.spec.torch_job(job.vocab), sandbox.clone(), threads);
        let engine = Arc::new(engine.map_err(|error| Fault::Model(error.0))?);
        let processes = Arc::new(Processes {
            platform: SelfTest::brief_platform(&format!(
                "{versions} on {}",
                kind_of_processor(torch.kernels)
            )),
            digest: test_twice(config.machine.platform, engine.clone()).boxed().shared(),
            sandbox,
            engine,
        });
        *self.warm.lock() = Some(processes.clone());
        Ok(Some(OwnModel(processes)))
    }
}

impl OwnModel {
    pub fn engine(&self) -> Arc<dyn Engine> {
        self.0.engine.clone()
    }

    pub async fn self_test(&self) -> Result<SelfTest, Fault> {
        Ok(SelfTest { platform: self.0.platform.clone(), digest: self.0.digest.clone().await? })
    }

    /// Fails unless this host computes as the job's first hosts did.
    pub async fn reproduce(&self, reference: &SelfTest) -> Result<(), Fault> {
        let first_platform = SelfTest::brief_platform(&reference.platform);
        let difference = if self.0.platform != first_platform {
            format!("it has {}, and the job began with {first_platform}", self.0.platform)
        } else if self.self_test().await?.digest != reference.digest {
            "the model's self-test gives other bits on it than on the job's first hosts".into()
        } else {
            return Ok(());
        };
        Err(Fault::Unsuitable(format!(
            "{difference}; make it like them and restart it, or use `trimtab fork` to go on with other bits"
        )))
    }

    /// Tells a killed worker from an error of the code, and makes what the code said safe to store and to show.
    pub fn explain(&self, fault: Fault) -> Fault {
        let fault = match (fault, self.0.engine.error()) {
            // Each update is made twice, so a worker that dies between the two looks like damaged memory.
            (Fault::Corrupt(..), Some(error)) => Fault::Model(error.0),
            (fault, _) => fault,
        };
        match fault {
            Fault::Model(text) if self.0.engine.was_killed() => Fault::WorkerKilled(tidy(&text)),
            Fault::Model(text) => Fault::Model(tidy(&text)),
            other => other,
        }
    }
}

impl Drop for Processes {
    fn drop(&mut self) {
        // A compute thread that waits for an endless loop would keep the engine alive.
        self.sandbox.close();
    }
}

async fn test_twice(platform: Platform, engine: Arc<TorchEngine>) -> Result<blake3::Hash, Fault> {
    let twice = platform
        .compute(async move { engine.self_test().and_then(|first| Ok((first, engine.self_test()?))) });
    match twice.await.map_err(|crash| Fault::Model(crash.to_string()))? {
        Ok((first, second)) if first == second => Ok(first),
        Ok(_) => Err(Fault::Model(
            "the model is not reproducible: the same input gave two different results. It may draw randomness only \
             from torch's own generator, and must not depend on the time or on earlier calls"
                .into(),
        )),
        Err(error) => Err(Fault::Model(error.0)),
    }
}

/// As much of it as decides which of PyTorch's kernels run.
fn kind_of_processor(kernels: Kernels) -> String {
    let description = std::fs::read_to_string("/proc/cpuinfo").unwrap_or_default();
    let field =
        |name| description.lines().find_map(|line| Some(line.strip_prefix(name)?.split_once(':')?.1.trim()));
    let vendor = field("vendor_id").filter(|_| kernels != Kernels::Portable);
    let flags = field("flags").filter(|_| kernels == Kernels::Native).unwrap_or_default();
    let deciding = ["avx2", "avx512f", "avx512_bf16", "amx_bf16"];
    let flags = deciding.into_iter().filter(|flag| flags.split(' ').any(|has| has == *flag));
    Vec::from_iter([std::env::consts::ARCH].into_iter().chain(vendor).chain(flags)).join(" ")
}

/// Keeps the beginning, which says what happened, and the end of a traceback. Drops what a terminal would obey.
fn tidy(text: &str) -> String {
    let chars: Vec<char> = text.trim().chars().filter(|&c| c == '\n' || !c.is_control()).collect();
    if chars.len() <= MESSAGE_CHARS_MAX {
        return chars.into_iter().collect();
    }
    let (head, tail) = (MESSAGE_CHARS_MAX / 4, chars.len() - MESSAGE_CHARS_MAX * 3 / 4);
    format!("{}\n...\n{}", String::from_iter(&chars[..head]), String::from_iter(&chars[tail..]))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_message_is_bounded_and_cannot_drive_a_terminal() {
        let tidied = tidy(&format!("Traceback\x1b[2J\r\n{}\nValueError", "é".repeat(100_000)));
        assert!(tidied.starts_with("Traceback[2J\né") && tidied.ends_with("é\nValueError"));
        assert!(tidied.chars().count() < MESSAGE_CHARS_MAX + 10);
    }
}
