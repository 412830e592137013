# The controller's structure

## The problem

The leader's code shared one mutable `Scene`, which 52 functions borrowed, and the replicated `Job` had 25 public fields and its methods
in 13 files. Any function could change anything, and the files imported each other in circles.

## The choices

**The leader is components and a dispatcher.** Each component has private state, and its methods are given only what they read or
change. They meet in `leader/dispatch` alone. The price is longer signatures: about 230 lines. We did not bundle the arguments again,
since such a bundle is how `Scene` began.

**A job is parts and transitions.** A part (`state/parts`) keeps its own rules and does not know the job. A transition (`state/job`) concerns
several parts. Fields are private, and the `readonly` crate lets other modules read the ones that are marked, which spares about 50 getters. One `Phase`
replaced two flags and an optional outcome, and a rollback, a suspension and a retry now begin their attempt in one function.

**Consensus has four layers**: `rejoin`, which is rules with no I/O; `raft`; `witness`; and `member`, which is the tasks. The simulator
runs the rules in a world of their own. Its cluster still has an idealised log, so no seed combines an old disk with a job.

Each step was checked by the simulator: the same fingerprints over 600 seeds, or the same counts where an encoding changed.

## Import cycles

`python/tests/test_import_cycles.py` follows each name to the file that defines it. Its first version also counted a file's use of its own
`mod.rs`. That is how Rust spreads one type over several files, so it no longer counts.

## Mutation tests

`cargo-mutants` ran on a crowded machine, so both runs are samples. Each used only its own crate's tests, and not the simulator.

| Code | Tried, of all | Did not compile | Caught, or timed out | Missed |
|---|---|---|---|---|
| Copysets, the manifest, and the inventory's `mod.rs` | 209 of the 376 in these and the rest of the inventory | 30 | 137 | 42 |
| The replicated state | 26 of 918, at random | 3 | 15 | 8 |

The misses showed that the checkpoint crate's own tests had nothing on confirmations, provisional checkpoints, dead fields or ended jobs, and
that the controller's had almost nothing on exports. We added 26 tests, which catch all 8 of the state's misses. Of the other 42,
they catch 24; 4 only move a threshold or a shortcut, and 14 in the manifest's own check were not tried again.
The state's sample suggests that a third of its mutants were missed, so a whole run is worth doing:

    cargo mutants -p stencil-controller -f 'crates/controller/src/state/**' -C --lib

## What we weighed deleting, and kept

| Mechanism | Lines | Why it stays |
|---|---|---|
| Excusing a dead controller | 190 | Promise 9 on three machines needs it (`witnesses.md`) |
| Handing over from a leader that others cannot reach | 205 | Without it such a leader stalls every job for good (`unreachable-leaders.md`) |
| `stencil trace` | 250 | It is the only view of single tasks |
| Keeping a failed job's checkpoint | 130 | Otherwise one bad kernel loses a long run |
| The decision log | 126 | Events do not tell of drains, quarantines or refusals |
| Blaming lost core-time on checkpoints and faults | 95 | It is the only measure of what they cost a real job (`lost-time.md`) |
| Replacing a controller at a new address | 70 | A lost machine's address may never return |
| Our own `Rope` | 70 | A persistent vector from a library would save 40 lines, and put a tree on the path of every statement |
