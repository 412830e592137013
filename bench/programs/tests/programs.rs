//! The programs are valid, varied and repeatable, and their kernel notices what it should.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex};

use stencil_client::Job;
use stencil_client::model::*;
use stencil_programs::{Audit, Call, Program, kernels, register};

fn features(call: &Call) -> Vec<&'static str> {
    let op = |op: &Op| match op {
        Op::Launch(Launch { over: Some(_), .. }) => "subset",
        Op::Launch(_) => "launch",
        Op::Compute(_) => "compute",
        Op::Begin | Op::End(_) => "loop",
        Op::Break(Break { depth: 0, .. }) => "break from the outermost scope",
        Op::Break(_) => "break from an inner scope",
        Op::Record(_) => "history",
    };
    let Call::Issue(statement) = call else {
        return vec![if matches!(call, Call::Fetch(it, _) if it.partitions.is_some()) {
            "partial fetch"
        } else {
            "wait"
        }];
    };
    match statement {
        Statement::Block(block) => block.body.ops.iter().map(op).collect(),
        Statement::Upload(..) => vec!["upload"],
        Statement::Change(Change::Edit(edit)) if !edit.remove.is_empty() => vec!["removal"],
        Statement::Change(Change::Edit(edit)) if edit.add_edges.iter().any(|e| e.from == e.to) => {
            vec!["self-edge"]
        }
        Statement::Change(Change::Declare(Declaration::Field(field))) => match field.layout {
            Layout::List(_) => vec!["list"],
            Layout::Array { .. } => vec!["array"],
            Layout::Tiled(_) => vec!["tiled"],
            Layout::Messages => vec!["messages"],
            Layout::Meshed(_) => vec!["meshed"],
        },
        _ => Vec::new(),
    }
}

#[test]
fn programs_repeat_exactly_and_each_feature_is_common() {
    let mut programs_with = BTreeMap::new();
    for seed in 0..100 {
        let script = Program::new(seed).script().unwrap_or_else(|error| panic!("{seed}: {error}"));
        assert_eq!(script, Program::new(seed).script().unwrap());
        for feature in script.iter().flat_map(features).collect::<BTreeSet<_>>() {
            *programs_with.entry(feature).or_insert(0) += 1;
        }
    }
    assert_eq!(programs_with.len(), 13, "{programs_with:?}");
    assert!(programs_with.values().all(|&count| count >= 8), "{programs_with:?}");
}

#[test]
fn programs_with_branches_repeat_exactly_and_each_kind_is_common() {
    let mut programs_with = BTreeMap::new();
    for seed in 0..100 {
        let program = Program { has_branches: true, has_dead_fields: true, ..Program::new(seed) };
        let script = program.script().unwrap_or_else(|error| panic!("{seed}: {error}"));
        assert_eq!(script, program.script().unwrap());
        for feature in script.iter().flat_map(features).collect::<BTreeSet<_>>() {
            *programs_with.entry(feature).or_insert(0) += 1;
        }
    }
    assert_eq!(programs_with.len(), 16, "{programs_with:?}");
    assert!(programs_with.values().all(|&count| count >= 8), "{programs_with:?}");
}

/// Gives each task the halos that its partition was last given for the same channel.
struct Stale(Registry);

impl KernelLoader for Stale {
    fn load(&self, spec: &KernelSpec, schema: &Schema) -> Result<Arc<dyn Kernel>, KernelError> {
        let (kernel, last) = (self.0.load(spec, schema)?, Mutex::new(BTreeMap::new()));
        Ok(Arc::new(move |task: &mut Task<'_>| {
            let older = |(&channel, new): (&Channel, &Vec<Halo>)| {
                let old = last.lock().unwrap().insert((task.partition, channel), new.clone());
                old.unwrap_or_else(|| new.clone())
            };
            let halos: Vec<_> = task.launch.halos.iter().zip(task.halos).map(older).collect();
            let (writes, reductions) = (&mut *task.writes, &mut *task.reductions);
            kernel.run(&mut Task { halos: &halos, writes, reductions, ..*task })
        }))
    }

    fn builtins(&self) -> Vec<String> {
        kernels().builtins()
    }
}

#[test]
fn tasks_notice_stale_halos_by_themselves() {
    let notices = |&seed: &u64| {
        let (mut registry, audit) = (Registry::default(), Arc::new(Audit::default()));
        register(&mut registry, audit.clone());
        let outcome = Program::new(seed).run(Job::reference(Arc::new(Stale(registry))));
        assert_eq!(outcome.is_err(), audit.wrong() > 0);
        outcome.is_err() && audit.checked() > 0
    };
    // The rest have no halos that ever change.
    assert!((0..40).filter(notices).count() >= 28);
}
