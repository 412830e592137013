//! Fuzz targets. None may panic, whatever its input: a command that made the state machine panic
//! would stop every controller, and again at each restart.

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use stencil_formats::{decode, encode};
use stencil_model::Statement;
use stencil_protocol::client::{FromDriver, JobSpec, Request, RetryKey};

use super::{Driver, World, spec};
use crate::{Command, State};

const STEPS_MAX: usize = 24;
const MACHINES: usize = 4;

/// Something that a client does, or that befalls the cluster meanwhile.
#[derive(Serialize, Deserialize)]
enum Step {
    Ask(Box<Request>),
    /// The next statements of the job that is open.
    Issue(Vec<Statement>),
    Say(FromDriver),
    /// Sound iterations.
    Iterate(u8),
    Resume(Box<stencil_protocol::export::Contents>),
    KillWorker(u8),
    FailOver,
}

/// A job's spec, and what is then done with a client's credentials. Two replicas must agree.
pub fn client(input: &[u8]) {
    let Ok((opened, steps)) = postcard::from_bytes::<(JobSpec, Vec<Step>)>(input) else { return };
    let mut world = World::new(MACHINES);
    let mut driver = Driver::start(&mut world, opened, 2, true);
    for step in steps.into_iter().take(STEPS_MAX) {
        take(step, &mut world, &mut driver);
        world.run(60);
    }
    world.send(Request::Status);
    world.fail_over();
}

/// A log entry or a snapshot. Controllers trust each other, so these are not applied.
pub fn log(input: &[u8]) {
    migrate::<Command>(input);
    migrate::<State>(input);
}

/// What can be read in any format can be stored in this one, and is then read the same.
fn migrate<T: Serialize + DeserializeOwned>(input: &[u8]) -> bool {
    let Ok(stored) = decode::<T>(input).map(|it| encode(&it)) else { return false };
    assert_eq!(encode(&decode::<T>(&stored).unwrap()), stored);
    true
}

fn take(step: Step, world: &mut World, driver: &mut Driver) {
    match step {
        Step::Ask(request) => drop(world.send(*request)),
        Step::Issue(statements) => driver.issue(world, statements),
        Step::Say(message) => driver.say(world, message),
        Step::Iterate(count) => driver.iterate(world, u64::from(count % 16)),
        Step::Resume(contents) => {
            let origin = Box::new(stencil_protocol::client::Origin {
                is_pinned: true,
                folder: "/export".into(),
                named: "/export".into(),
                contents: *contents,
            });
            let key = RetryKey(world.fresh().into());
            world.send(Request::Resume { key, spec: spec("resumed"), origin, driver: None });
            world.import_everything();
            *driver = Driver::start(world, spec("resumed"), 2, true);
        }
        Step::KillWorker(machine) => world.kill_worker(usize::from(machine) % MACHINES, Vec::new()),
        Step::FailOver => {
            world.fail_over();
            driver.progress.accepted = driver.next();
            driver.connect(world);
        }
    }
}

impl World {
    /// Pretends that the nodes have read every export that a job waits for.
    fn import_everything(&mut self) {
        let state = self.controller.snapshot();
        for job in state.live.values().filter(|job| job.exports.is_importing) {
            let op = crate::state::Op::Job(job.id, crate::state::JobOp::Imported);
            self.apply_unproposed(Command {
                time_ms: self.now_ms,
                incarnation: <_>::default(),
                op,
            });
        }
    }
}

#[cfg(test)]
mod seeded {
    use stencil_model::*;
    use stencil_protocol::client::{Exporting, Moves};
    use stencil_protocol::trace::Window;

    use super::super::fixtures;
    use super::*;

    fn hasty() -> JobSpec {
        JobSpec { checkpoint_every_ms: Some(100), ..spec("job") }
    }

    /// A graph, a tiled field and a set.
    fn everything() -> Vec<Statement> {
        let all = statements();
        [&all[0][..], &all[2][..1], &all[4][..1]].concat()
    }

    fn saved_state() -> State {
        let mut world = World::new(MACHINES);
        let mut driver = Driver::open(&mut world, hasty(), 2);
        driver.issue(&mut world, everything());
        driver.run(&mut world, 40);
        world.run(500);
        world.controller.snapshot()
    }

    fn requests() -> Vec<Request> {
        let name = || "job".to_owned();
        let driver = stencil_protocol::node::Driver { files: Vec::new(), command: vec![name()] };
        vec![
            Request::Move { key: RetryKey(101), name: name(), moves: Moves::Count(2) },
            Request::Move {
                key: RetryKey(102),
                name: name(),
                moves: Moves::Named(vec![PartitionId(1)], None),
            },
            Request::Drain {
                key: RetryKey(103),
                machine: fixtures::machine_name(1),
                drained: true,
            },
            Request::Export {
                key: RetryKey(104),
                name: name(),
                folder: "/export".into(),
                how: Exporting::Every(50),
                umask: None,
            },
            Request::Submit { key: RetryKey(105), spec: spec("other"), driver },
            Request::Open(RetryKey(106), hasty()),
            Request::Cancel(RetryKey(107), name()),
            Request::Retry(RetryKey(108), name()),
            Request::Events { name: name(), from: 1, follow: true },
            Request::StatusSnapshot(name(), None),
            Request::Trace { name: name(), window: Window::default(), workers: Vec::new() },
            Request::Why(name()),
            Request::Receipt(RetryKey(104)),
            Request::Logs(name(), 0),
        ]
    }

    fn statements() -> Vec<Vec<Statement>> {
        let declare = |declaration| Statement::Change(Change::Declare(declaration));
        let field = |layout| declare(Declaration::Field(Field::new("v", layout)));
        let edit = |edit| Statement::Change(Change::Edit(edit));
        let edge = Edge { topology: TopologyId(1), from: PartitionId(1), to: PartitionId(9) };
        let grow = Edit { add: vec![PartitionId(9)], add_edges: vec![edge], ..Edit::default() };
        let upload = Statement::Upload(
            FieldId(1),
            vec![stencil_model::Slice::whole((PartitionId(1), vec![0; 4].into()))],
        );
        let tiled =
            Layout::Tiled(Tiled::new(Dtype::U8, (TopologyId(0), &Grid::new(&[2, 2])), &[4, 8]));
        let mut looping = fixtures::iteration(0);
        if let Statement::Block(block) = &mut looping {
            let done = Operand::Register(Register(0));
            block.body.ops.insert(0, Op::Begin);
            block.body.ops.push(Op::End(Until { done, rounds_max: 3 }));
        }
        vec![
            vec![declare(Declaration::Topology(Topology::Graph)), edit(grow)],
            vec![edit(Edit { remove: vec![PartitionId(2)], ..Edit::default() })],
            vec![field(tiled), upload.clone()],
            vec![field(Layout::Array { dtype: Dtype::U8, shape: vec![4] }), upload],
            vec![Statement::Change(Change::Set([PartitionId(1)].into())), fixtures::iteration(0)],
            vec![looping],
            fixtures::preamble(3, 3).into_iter().take(1).collect(),
            vec![Statement::Finish],
        ]
    }

    #[test]
    fn no_client_can_cause_a_panic() {
        let others = [
            Step::Say(FromDriver::Fetch(stencil_protocol::client::Fetch {
                after: StatementId(9),
                selection: Selection::whole(FieldId(0), Some(vec![PartitionId(1)])),
            })),
            Step::Say(FromDriver::Watch(ValueId(1))),
            Step::Say(FromDriver::Fail("why".into())),
        ];
        let asks = requests().into_iter().map(|request| Step::Ask(Box::new(request)));
        let steps = asks.chain(statements().into_iter().map(Step::Issue)).chain(others);
        let seed = |step| {
            let after = [Step::Iterate(3), Step::KillWorker(1), Step::FailOver, Step::Iterate(3)];
            let steps: Vec<_> = [Step::Iterate(5), step].into_iter().chain(after).collect();
            postcard::to_stdvec(&(hasty(), steps)).unwrap()
        };
        stencil_mangle::check("client", client, &steps.map(seed).collect::<Vec<_>>(), 10_000);
    }

    #[test]
    fn no_forged_export_can_cause_a_panic() {
        let mut contents = saved_state().live.values().next().unwrap().export_contents().unwrap();
        let record = contents.description.record.as_mut().unwrap();
        record.page_bytes = 64;
        contents.record_tail = vec![0; record.bytes as usize % 64].into();
        contents.description.restart_point = Some(Default::default());
        let files = ["1f 8 /a", "@5 9 /b"].map(String::from).into();
        contents.description.kernels.insert(stencil_protocol::export::LOAD_KERNEL.into(), files);
        let mut steps = vec![Step::Resume(Box::new(contents)), Step::Issue(everything())];
        steps.extend([Step::Iterate(9), Step::Issue(statements().swap_remove(1))]);
        steps.extend([Step::KillWorker(1), Step::Iterate(3), Step::Iterate(3)]);
        steps.insert(0, Step::Ask(Box::new(Request::Cancel(RetryKey(100), "job".into()))));
        let seed = postcard::to_stdvec(&(hasty(), steps)).unwrap();
        stencil_mangle::check("client", client, &[seed], 10_000);
    }

    #[test]
    fn a_damaged_log_causes_no_panic() {
        let op = crate::state::JobOp::Issue {
            key: RetryKey(1),
            first: StatementId(0),
            statements: statements().concat(),
        };
        let command = Command {
            time_ms: 1,
            incarnation: <_>::default(),
            op: crate::state::Op::Job(<_>::default(), op),
        };
        stencil_mangle::check("log", log, &[encode(&saved_state()), encode(&command)], 3000);
    }

    #[test]
    fn a_damaged_log_of_the_first_format_causes_no_panic() {
        // That format has no tag, and zeros decode as almost anything.
        let with = |(at, byte)| [vec![0; at], vec![byte], vec![0; 600]].concat();
        let all = (0..12).flat_map(|at| (0..16).map(move |byte| (at, byte))).map(with);
        for is_sound in [migrate::<Command>, migrate::<State>] {
            let seeds = Vec::from_iter(all.clone().filter(|seed| is_sound(seed)));
            assert!(seeds.len() > 20);
            stencil_mangle::check("log", log, &seeds, 5000);
        }
    }
}
