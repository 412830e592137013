//! Set-up calls: launches that take only numbers and arrays of them, and give nothing back.
//!
//! All that such a launch can do is to set its library's variables. So each later kernel carries the
//! calls that came before it, and an instance makes those that it has missed before it runs a task.
//! That holds on any machine and after any rollback, since the calls need no field.

use std::collections::BTreeSet;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use stencil_model::{Iteration, KernelError, PartitionId, Scalar, Task};
use xxhash_rust::xxh3::xxh3_64;

use super::context::{DriverContext, Environment};
use super::instance::{Function, Instance};
use super::turns::Phase;
use crate::files::{self, Occasion};
use crate::{Role, Signature};

/// The keys of the calls that this process has made in each partition, and that left no log open. An
/// instance that makes one there again, to catch up, must not add its lines to a log again.
static LAUNCHED: Mutex<BTreeSet<(u64, PartitionId)>> = Mutex::new(BTreeSet::new());

/// One set-up call, as the driver made it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SetupCall {
    /// The kernel's name.
    pub name: String,
    /// How its parameters become arguments.
    pub signature: Signature,
    /// Its numbers, and the items of its arrays.
    pub params: Vec<Scalar>,
    /// When it was launched.
    pub iteration: Iteration,
    /// What it saw, if that differs from what the kernel that carries it sees.
    pub context: Option<DriverContext>,
}

struct Call {
    made: SetupCall,
    function: Function,
    environment: Environment,
}

/// The set-up calls that come before one kernel.
pub struct Setups {
    calls: Vec<Call>,
    hashes: Vec<u64>,
    /// Whether the kernel is itself the last of them.
    ends_with_kernel: bool,
}

/// The set-up calls that one instance has made.
#[derive(Default)]
pub struct Progress {
    hashes: Vec<u64>,
    /// Whether the last of them may have changed a variable.
    has_set_variables: bool,
}

impl Setups {
    /// `environment` is that of the kernel that carries the calls.
    pub(crate) fn find(
        calls: Vec<SetupCall>,
        ends_with_kernel: bool,
        instance: &Instance,
        environment: Environment,
        role: Role,
    ) -> Result<Self, KernelError> {
        let hash = |call: &SetupCall| {
            let identity = (&call.name, &call.signature, &call.params, call.iteration);
            xxh3_64(&postcard::to_stdvec(&identity).expect("a call always encodes"))
        };
        let hashes = calls.iter().map(hash).collect();
        let find = |mut made: SetupCall| {
            let own = made.context.take().map(|context| Environment::new(context, role));
            Ok(Call {
                function: instance.find(&made.name)?,
                environment: own.unwrap_or(environment),
                made,
            })
        };
        let calls = calls.into_iter().map(find).collect::<Result<_, KernelError>>()?;
        Ok(Self { calls, hashes, ends_with_kernel })
    }

    /// How many calls an instance has missed. `None` if it has made others, which cannot be undone.
    pub fn missed_by(&self, progress: &Progress) -> Option<usize> {
        // This is not `strip_prefix`, whose `memcmp` is very slow on an empty vector's dangling pointer.
        let missed = self.hashes.len().checked_sub(progress.hashes.len())?;
        self.hashes.iter().zip(&progress.hashes).all(|(a, b)| a == b).then_some(missed)
    }

    /// Notes that `instance` has run this `task` of the newest call.
    pub fn note_launch(&self, instance: &Instance, task: &Task<'_>) {
        if !instance.has_open_log && !task.is_muted {
            LAUNCHED.lock().insert((instance.set_up_key(&self.hashes), task.partition));
        }
    }

    /// Makes the calls that `instance` has missed. They run in the partition of `task`, so an audit
    /// of another partition's task finds a call that depends on where it runs.
    pub fn catch_up(
        &self,
        instance: &mut Instance,
        progress: &mut Progress,
        task: &Task<'_>,
    ) -> Result<(), KernelError> {
        let _turn =
            (progress.hashes.len() < self.calls.len()).then(|| instance.enter(Phase::SetUp));
        for (call, &hash) in self.calls.iter().zip(&self.hashes).skip(progress.hashes.len()) {
            let SetupCall { name, signature, params, iteration, .. } = &call.made;
            let mut task = Task {
                iteration: *iteration,
                params,
                reads: &[],
                writes: &mut [],
                halos: &[],
                reductions: &mut [],
                ..*task
            };
            let number = progress.hashes.len() + 1;
            let is_launched = self.ends_with_kernel && number == self.calls.len();
            let occasion = if is_launched { Occasion::Launch } else { Occasion::Copy };
            let key = instance.set_up_key(&self.hashes[..number]);
            let has_logged =
                !is_launched && !task.is_muted && LAUNCHED.lock().contains(&(key, task.partition));
            let set_up = || {
                let before = (instance.hash_memory(&task), instance.units());
                instance.set_up(call.function, signature, call.environment, &mut task)?;
                // A call that writes files is each partition's output, unless its library has been set up.
                let is_once = match files::thread::has_changes() {
                    true => instance.has_allocated(),
                    false => before.1 != instance.units(),
                };
                Ok(is_once
                    || before.0 != instance.hash_memory(&task)
                    || instance.may_hide_changes(&task))
            };
            let set_up = || files::thread::set_up(key, occasion, set_up);
            progress.has_set_variables = files::thread::with_logs(has_logged, set_up)
                .map_err(|why| format!("its set-up call `{name}` failed: {why}"))?;
            progress.hashes.push(hash);
        }
        Ok(())
    }
}

impl Progress {
    /// Whether the newest call must not be made again, as one that allocates must not. A call that
    /// sets nothing, and perhaps prints, runs in every partition like any other launch.
    pub fn has_set_variables(&self) -> bool {
        self.has_set_variables
    }
}
