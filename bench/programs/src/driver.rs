//! Carries out a plan, and keeps track of which version each field should be.

use std::collections::VecDeque;

use rand::RngExt;
use rand::seq::IteratorRandom;
use stencil_client::model::{Arithmetic, PartitionId};
use stencil_client::{FieldRef, Job, Launch, Param, Result, Scope, Value, Variable};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::plan::{Action, Planner, Source, VALUES_KEPT};
use crate::stamp::{self, Random, Stamp, hash, is_member, subset_of};
use crate::world::{World, can_share_launch};
use crate::{Answer, Program};

const FIELDS_MAX: usize = 8;
/// The step between versions inside a loop. No loop takes enough of them to add up to one.
const LOOP_STEP: f64 = 1.0 / 1024.0;

struct Driver<'a> {
    seed: u64,
    job: &'a mut Job,
    told: &'a mut dyn FnMut(Answer),
    world: World,
    random: Random,
    /// The latest values, newest first.
    values: VecDeque<Value>,
    /// For each field, outside and inside its subset.
    versions: Vec<[Version; 2]>,
    /// The latest version given out.
    clock: f64,
    /// The same, inside a loop, where only the workers know how far it has come.
    loop_clock: Option<Variable>,
    /// The open loops, outermost first.
    loops: Vec<Scope>,
}

#[derive(Clone, Copy)]
enum Version {
    Fixed(Param),
    /// The open loop changes it.
    Carried(Variable),
}

pub fn drive(
    program: &Program,
    job: &mut Job,
    told: &mut dyn FnMut(Answer),
    goes_on: &mut dyn FnMut(&mut Job) -> Result<bool>,
) -> Result<()> {
    let (seed, mut random) = (program.seed, stamp::random(&[program.seed]));
    let world = World::declare(program, job, &mut random)?;
    let schema = job.structure().schema();
    let has_branches = program.has_branches;
    let plan = Planner { world: &world, schema, random: &mut random, has_branches }.iteration();
    let versions = vec![[Version::Fixed(0.0.into()); 2]; FIELDS_MAX];
    let values = VecDeque::from([job.compute(Arithmetic::Copy, 1.0, 1.0)?]);
    let mut driver = Driver {
        seed,
        job,
        told,
        world,
        random,
        values,
        versions,
        clock: 0.0,
        loop_clock: None,
        loops: Vec::new(),
    };
    for _ in 0..program.iterations {
        if !goes_on(driver.job)? {
            break;
        }
        driver.overwrite_some()?;
        driver.perform_all(&plan)?;
        driver.job.end_iteration()?;
    }
    driver.overwrite_some()?;
    (0..driver.values.len()).try_for_each(|age| driver.read(age).map(drop))?;
    driver.world.fields.clone().into_iter().try_for_each(|field| driver.fetch(field, false))
}

impl Driver<'_> {
    fn overwrite_some(&mut self) -> Result<()> {
        let fields = self.world.fields.iter();
        let launches: Vec<_> =
            fields.filter_map(|&field| self.world.overwrite(self.job, field)).collect();
        launches.into_iter().try_for_each(|launch| self.launch(launch, &[]))
    }

    fn perform_all(&mut self, actions: &[Action]) -> Result<()> {
        actions.iter().try_for_each(|action| self.perform(action))
    }

    fn perform(&mut self, action: &Action) -> Result<()> {
        match action {
            Action::Launch(launch, sources) => self.launch((**launch).clone(), sources),
            Action::Compute(arithmetic, sources) => {
                let [a, b] = sources.map(|source| self.param(source));
                self.job.compute(*arithmetic, a, b).map(|value| self.keep(value))
            }
            Action::Loop(..) | Action::When(..) if self.loop_clock.is_none() => {
                self.perform_outermost(action)
            }
            Action::Loop(body, rounds) => self.repeat(body, *rounds),
            Action::When(age, [first, second]) => {
                let is_negative = self.is_negative(*age)?;
                let is_not = self.job.compute(Arithmetic::Not, is_negative, is_negative)?;
                self.perform_unless(is_not, first)?;
                self.perform_unless(is_negative, second)
            }
            Action::Break(outwards, age) => {
                let Some(&scope) = self.loops.iter().rev().nth(*outwards) else { return Ok(()) };
                let is_negative = self.is_negative(*age)?;
                self.job.break_if(scope, is_negative)
            }
            Action::Record(age, limit) => {
                let value = self.param(Source::Value(*age));
                let history = self.job.record(value, *limit)?;
                [history.count].into_iter().chain(history.slots).for_each(|it| self.keep(it));
                Ok(())
            }
            Action::Every(remainder, period, actions) => {
                let is_due = self.job.iteration().0 % period == *remainder;
                self.perform_all(if is_due { actions } else { &[] })
            }
            Action::Branch(age, ways) => {
                let way = hash(&[self.read(*age)?]) % 2;
                self.perform_all(&ways[way as usize])
            }
            Action::Upload(field, is_partial) => self.upload(*field, *is_partial),
            Action::Fetch(field, is_partial) => self.fetch(*field, *is_partial),
            Action::Edit => self.world.edit(self.job, &mut self.random),
            Action::Grow => self.grow(),
            Action::Wait => self.job.wait(),
        }
    }

    fn launch(&mut self, mut launch: Launch, sources: &[Source]) -> Result<()> {
        self.world.choose_outputs(self.job.structure().schema(), &mut launch);
        self.world.choose_padded(self.job.structure().schema(), &mut launch);
        let version = self.next_version()?;
        launch.params.push(version);
        let seen = launch.halos.iter().map(|(field, _)| field);
        for field in launch.reads.iter().chain(&launch.writes).chain(seen) {
            for expected in self.versions[field.id().index()] {
                launch.params.push(self.resolve(expected)?);
            }
        }
        launch.params.extend(sources.iter().map(|&source| self.param(source)));
        self.job.launch(&launch)?.into_iter().for_each(|value| self.keep(value));
        launch
            .writes
            .iter()
            .try_for_each(|&field| self.wrote(field, launch.over.is_some(), version))
    }

    /// Performs a loop or a branch that is inside no other.
    fn perform_outermost(&mut self, action: &Action) -> Result<()> {
        let mut written = Vec::new();
        action.collect_writes(&mut written);
        let slots: Vec<_> =
            written.iter().flat_map(|f| [0, 1].map(|i| (f.id().index(), i))).collect();
        for &(field, half) in &slots {
            if let Version::Fixed(version) = self.versions[field][half] {
                self.versions[field][half] = Version::Carried(self.job.variable(version)?);
            }
        }
        self.loop_clock = Some(self.job.variable(self.clock)?);
        self.perform(action)?;
        self.loop_clock = None;
        self.clock += 1.0;
        for (field, half) in slots {
            self.versions[field][half] = Version::Fixed(self.resolve(self.versions[field][half])?);
        }
        Ok(())
    }

    fn repeat(&mut self, body: &[Action], rounds: u32) -> Result<()> {
        let round = self.job.variable(0.0)?;
        let (scope, before) = (self.job.begin_repeat()?, self.values.clone());
        self.loops.push(scope);
        self.perform_all(body)?;
        let round = self.advance(round, 1.0)?;
        let is_last = self.job.compute(Arithmetic::LessOrEqual, f64::from(rounds), round)?;
        let is_negative = self.job.compute(Arithmetic::Less, self.values[0], 0.0)?;
        let done = self.job.compute(Arithmetic::Max, is_last, is_negative)?;
        self.loops.pop();
        self.forget_values_of(scope, before);
        self.job.end_repeat(done, rounds)
    }

    fn perform_unless(&mut self, is_skipped: Value, actions: &[Action]) -> Result<()> {
        let (scope, before) = (self.job.begin_repeat()?, self.values.clone());
        self.job.break_if(scope, is_skipped)?;
        self.perform_all(actions)?;
        self.forget_values_of(scope, before);
        self.job.end_repeat(1.0, 1)
    }

    /// Replaces the values that end with `scope` by some from `before` it.
    fn forget_values_of(&mut self, scope: Scope, before: VecDeque<Value>) {
        let kept = self.values.len();
        self.values.retain(|value| value.scope() != Some(scope));
        self.values.extend(before.into_iter().take(kept - self.values.len()));
    }

    fn is_negative(&mut self, age: usize) -> Result<Value> {
        let value = self.param(Source::Value(age));
        self.job.compute(Arithmetic::Less, value, 0.0)
    }

    fn upload(&mut self, field: FieldRef, is_partial: bool) -> Result<()> {
        self.clock += 1.0;
        let (structure, id) = (self.job.structure(), field.id());
        let is_chosen =
            |&&to: &&PartitionId| !is_partial || is_member(self.seed, subset_of(id), to);
        let piece = |&to: &PartitionId| {
            let links: Vec<_> = structure.topologies().map(|t| structure.links(to, t)).collect();
            let stamp = Stamp::new(id, to, self.clock.into());
            (to, stamp.value(structure.schema(), (id, to), &links, &mut self.random).to_vec())
        };
        let pieces: Vec<_> = structure.partitions().iter().filter(is_chosen).map(piece).collect();
        self.job.upload(field, pieces)?;
        self.wrote(field, is_partial, self.clock.into())
    }

    fn fetch(&mut self, field: FieldRef, is_partial: bool) -> Result<()> {
        let pieces = if is_partial {
            let some =
                self.job.structure().partitions().iter().copied().sample(&mut self.random, 3);
            self.job.fetch_from(field, &some)?
        } else {
            self.job.fetch(field)?
        };
        let digest = pieces.iter().fold(0, |digest, (partition, piece)| {
            xxh3_64_with_seed(piece, hash(&[digest, partition.0.into()]))
        });
        (self.told)(Answer::Data(field.id(), self.job.iteration(), digest));
        Ok(())
    }

    fn grow(&mut self) -> Result<()> {
        if self.world.fields.len() == FIELDS_MAX {
            return Ok(());
        }
        if self.random.random() {
            self.world.topologies.push(self.job.graph()?);
        }
        let field = self.world.add_field(self.job, &mut self.random)?;
        let (mut launch, first) =
            (Launch::new(self.world.kernel).writes(field), self.world.fields[0]);
        if can_share_launch(self.job.structure().schema(), first, field) {
            launch = launch.reads(first);
        }
        self.launch(launch, &[])
    }

    fn read(&mut self, age: usize) -> Result<u64> {
        let value = self.values[age % self.values.len()];
        let scalar = self.job.read(value)?;
        (self.told)(Answer::Value(value.id(), scalar));
        Ok(scalar.u64())
    }

    fn keep(&mut self, value: Value) {
        self.values.push_front(value);
        self.values.truncate(VALUES_KEPT);
    }

    fn param(&mut self, source: Source) -> Param {
        match source {
            Source::Literal => self.random.random_range(-2.0..2.0_f64).into(),
            Source::Value(age) => self.values[age % self.values.len()].into(),
        }
    }

    fn next_version(&mut self) -> Result<Param> {
        let Some(clock) = self.loop_clock else {
            self.clock += 1.0;
            return Ok(self.clock.into());
        };
        Ok(self.advance(clock, LOOP_STEP)?.into())
    }

    fn advance(&mut self, variable: Variable, by: f64) -> Result<Value> {
        let before = self.job.get(variable)?;
        let after = self.job.compute(Arithmetic::Add, before, by)?;
        self.job.assign(variable, after).map(|()| after)
    }

    fn resolve(&mut self, version: Version) -> Result<Param> {
        match version {
            Version::Fixed(version) => Ok(version),
            Version::Carried(variable) => Ok(self.job.get(variable)?.into()),
        }
    }

    fn wrote(&mut self, field: FieldRef, only_in_subset: bool, version: Param) -> Result<()> {
        for slot in &mut self.versions[field.id().index()][usize::from(only_in_subset)..] {
            match slot {
                Version::Fixed(fixed) => *fixed = version,
                Version::Carried(variable) => self.job.assign(*variable, version)?,
            }
        }
        Ok(())
    }
}
