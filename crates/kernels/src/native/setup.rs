//! Set-up calls: launches that take only numbers and arrays of them, and give nothing back.
//!
//! All that such a launch can do is to set its library's variables. So each later kernel carries the
//! calls that came before it, and an instance makes those that it has missed before it runs a task.
//! That holds on any machine and after any rollback, since the calls need no field.
//!
//! A call that does not read its partition's number would do the same in every partition, so one
//! that sets something is made once in each instance. Any other runs in every partition.

use std::collections::BTreeSet;
use std::sync::LazyLock;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use stencil_model::{CodeHash, Iteration, KernelError, Launch, PartitionId, Scalar, Schema, Task};
use xxhash_rust::xxh3::xxh3_64;

use super::context::{DriverContext, Environment};
use super::instance::{Conduct, Function, Image, Instance, Visible, Voice};
use super::memory::Backup;
use super::sealed::Tables;
use super::sibling::Sibling;
use super::turns::Phase;
use crate::files::{self, Occasion};
use crate::{Role, Signature};

/// The keys of the calls that each partition makes for itself, and that leave no file open. An
/// instance that makes one only to catch up must not add its lines to a log again. One that sets
/// something is known only for the partitions that have made it, since another may keep its log.
static OF_EACH_PARTITION: Mutex<BTreeSet<(u64, Option<PartitionId>)>> = Mutex::new(BTreeSet::new());

/// One set-up call, as the driver made it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SetupCall {
    /// The kernel's name. That of a [`Sibling`] follows its label and a slash.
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

impl SetupCall {
    /// The call, as the kernels of another library carry it. Libraries with equal code differ in `number`.
    pub fn of_sibling(&self, code: CodeHash, number: usize) -> Self {
        let hex = String::from_iter(code.0.map(|byte| format!("{byte:02x}")));
        Self { name: format!("{hex}{number}/{}", self.name), ..self.clone() }
    }

    /// The library that it was made to, unless that is the one whose kernel carries it.
    pub(super) fn sibling(&self) -> Option<Sibling> {
        let (label, _) = self.name.split_once('/')?;
        let byte = |at: usize| u8::from_str_radix(label.get(2 * at..2 * at + 2)?, 16).ok();
        let code = (0..32).map(byte).collect::<Option<Vec<_>>>()?.try_into().ok()?;
        Some(Sibling { label: label.into(), code: CodeHash(code) })
    }

    fn task<'a>(&'a self, partition: PartitionId, schema: &'a Schema) -> Task<'a> {
        static WITH_NO_FIELDS: LazyLock<Launch> = LazyLock::new(Launch::default);
        Task {
            partition,
            part: None,
            is_in_place: false,
            is_muted: false,
            iteration: self.iteration,
            lineage: None,
            params: &self.params,
            reads: &[],
            writes: &mut [],
            halos: &[],
            reductions: &mut [],
            links: &[],
            launch: &WITH_NO_FIELDS,
            schema,
        }
    }

    fn function(&self) -> &str {
        self.name.split_once('/').map_or(&self.name, |it| it.1)
    }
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
    /// Whether each has read its partition's number.
    read_partition: Vec<bool>,
    /// Whether the last of them is made only once in each instance.
    is_once: bool,
    /// What undoes the last, if other partitions must make it too, and no task has run since.
    before: Option<(Visible, Backup)>,
    /// What the last has allocated, if it has been undone and made again.
    own_tables: Tables,
    /// What the calls have allocated in the last spare instance.
    spare_tables: Tables,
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
            let identity = (call.function(), &call.signature, &call.params, call.iteration);
            xxh3_64(&postcard::to_stdvec(&identity).expect("a call always encodes"))
        };
        let hashes = calls.iter().map(hash).collect();
        let find = |mut made: SetupCall| {
            let own = made.context.take().map(|context| Environment::new(context, role));
            Ok(Call {
                function: instance.find(made.sibling().as_ref(), made.function())?,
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

    /// Makes the calls that `instance` has missed. They run in the partition of `task`, so an audit
    /// of another partition's task finds a call that depends on where it runs.
    pub fn catch_up(
        &self,
        instance: &mut Instance,
        progress: &mut Progress,
        task: &Task<'_>,
    ) -> Result<(), KernelError> {
        let mut missed = progress.hashes.len()..self.calls.len();
        let _turn = (!missed.is_empty()).then(|| instance.enter(Phase::SetUp));
        missed.try_for_each(|_| self.make_next(instance, progress, task))
    }

    /// Makes the calls in a muted `instance`, and on every machine in the same partition. One that has
    /// yet to be launched is not made as a set-up, which may create what is missing.
    pub fn rehearse(&self, instance: &mut Instance, schema: &Schema) -> Result<(), KernelError> {
        let (_turn, mut progress) = (instance.enter(Phase::SetUp), Progress::default());
        for (number, Call { made, function, environment }) in (1..).zip(&self.calls) {
            let task = &mut made.task(PartitionId(0), schema);
            match self.ends_with_kernel && number == self.calls.len() {
                true => _ = instance.set_up(*function, &made.signature, *environment, task)?,
                false => self.make_next(instance, &mut progress, task)?,
            }
        }
        if instance.has_one_file_open_twice() { Err("a file is open twice".into()) } else { Ok(()) }
    }

    /// Runs another partition's `task` of the newest call, which `instance` has made.
    pub fn repeat(
        &self,
        image: &Image,
        instance: &mut Instance,
        progress: &mut Progress,
        task: &Task<'_>,
    ) -> Result<(), KernelError> {
        if progress.is_once {
            return Ok(());
        }
        let _turn = instance.enter(Phase::SetUp);
        let mut superseded;
        if progress.undo(instance, task) {
            superseded = std::mem::take(&mut progress.own_tables);
            let (outcome, tables) = Tables::of(false, || self.catch_up(instance, progress, task));
            outcome?;
            progress.own_tables =
                if instance.starts_threads() { Tables::default() } else { tables };
        } else {
            let (has_gone, tables) = Tables::of(true, || self.make_in_spare(image, progress, task));
            superseded = if has_gone? { tables } else { Tables::default() };
            std::mem::swap(&mut superseded, &mut progress.spare_tables);
        }
        // SAFETY: the variables that led to them are gone, or undone. A shared library that keeps what
        // the call gives it has the first call's tables or the newest's, and these are neither.
        #[allow(unsafe_code)]
        unsafe {
            superseded.discard();
        }
        Ok(())
    }

    /// Makes all the calls in a fresh instance, and says whether that has gone again. `known` is the
    /// progress of another. Earlier calls have run in this partition already, and must not add to its
    /// logs again.
    fn make_in_spare(
        &self,
        image: &Image,
        known: &Progress,
        task: &Task<'_>,
    ) -> Result<bool, KernelError> {
        let (mut spare, progress) =
            (Instance::load(image, Voice::Heard)?, &mut Progress::default());
        for &has_run in &known.read_partition[..self.calls.len() - 1] {
            files::thread::with_logs(has_run, || self.make_next(&mut spare, progress, task))?;
        }
        self.make_next(&mut spare, progress, task).map(|()| spare.close())
    }

    fn make_next(
        &self,
        instance: &mut Instance,
        progress: &mut Progress,
        task: &Task<'_>,
    ) -> Result<(), KernelError> {
        let index = progress.hashes.len();
        let Call { made, function, environment } = &self.calls[index];
        let (name, signature) = (made.function(), &made.signature);
        let mut task = Task { is_muted: task.is_muted, ..made.task(task.partition, task.schema) };
        let is_launched = self.ends_with_kernel && index + 1 == self.calls.len();
        let occasion = if is_launched { Occasion::Launch } else { Occasion::Copy };
        let so_far = self.calls[..=index].iter().map(|it| it.function);
        let key = instance.set_up_key(*function, so_far.zip(self.hashes.iter().copied()));
        let (anywhere, here) = ((key, None), (key, Some(task.partition)));
        let has_logged = !is_launched
            && !task.is_muted
            && [anywhere, here].iter().any(|it| OF_EACH_PARTITION.lock().contains(it));
        progress.settle();
        let set_up = || {
            let before = instance.visible(&task);
            let backup = is_launched.then(|| instance.back_up(&task));
            let can_undo = is_launched && instance.can_undo(index == 0, &task);
            let units = can_undo.then(|| instance.open_units());
            let Conduct { read_partition, keeps_log } =
                instance.set_up(*function, signature, *environment, &mut task)?;
            if is_launched && read_partition && !keeps_log {
                let sets_nothing = before == instance.visible(&task);
                OF_EACH_PARTITION.lock().insert(if sets_nothing { anywhere } else { here });
            }
            progress.is_once = !read_partition
                && (before != instance.visible(&task) || instance.may_hide_changes(&task));
            // One that neither tells partitions apart nor sets anything has nothing to undo.
            let may_repeat = match read_partition {
                true => !keeps_log && units.is_some_and(|it| it == instance.open_units()),
                false => !progress.is_once,
            };
            progress.before = Some(before).zip(backup).filter(|_| may_repeat);
            progress.read_partition.push(read_partition);
            // Every partition writes the same summary of a set-up, which is no race between them.
            let is_summary =
                !read_partition && files::thread::has_changes() && instance.has_allocated();
            Ok(progress.is_once || is_summary)
        };
        files::thread::with_logs(has_logged, || files::thread::set_up(key, occasion, set_up))
            .map_err(|why| format!("its set-up call `{name}` failed: {why}"))?;
        progress.hashes.push(self.hashes[index]);
        Ok(())
    }
}

impl Progress {
    /// Undoes the newest call, if that can be done. The instance must then catch up again.
    fn undo(&mut self, instance: &mut Instance, task: &Task<'_>) -> bool {
        let is_undone = self.before.take().is_some_and(|it| instance.undo(&it.0, &it.1, task));
        if is_undone {
            self.hashes.pop();
            self.read_partition.pop();
        }
        is_undone
    }

    /// Gives up undoing the newest call. Call it before the instance runs anything else.
    pub fn settle(&mut self) {
        (self.before, self.own_tables) = Default::default();
    }
}
