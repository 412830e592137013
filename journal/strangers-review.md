# A first reading of the code

## What was asked

A model that had never seen Stencil was to explain four things from the tree alone: one launch, one halo between machines, one checkpoint
and one balancing patch. It read the code, and built and ran nothing. Every path in [ARCHITECTURE.md](../ARCHITECTURE.md) was checked, and all exist.

## Where the reader stumbled, and what was fixed

| Stumble | Fix |
|---|---|
| ARCHITECTURE.md said that no turn of the leader visits every partition. Only the balancer's search is off the leader's thread | It now says only that |
| It said that the task which writes a field cuts its edges. A send that follows no launch is a task of its own | Corrected |
| It said that the oldest ready task runs first. Sends and moves go before it, and halos that cross the network break ties | Corrected |
| It said that only iteration ends and blocking reads cut blocks. Other statements and a limit on size do too | Corrected |
| Its first invariant covered all that a worker is told. Requests for measurements, probes and traces are in no log | The invariant covers what a worker is told to run |
| The launch began in Rust, and skipped the reduction tree. The halo never reached the tile. The checkpoint left out `proof.rs`, and the patch left out `job/balance.rs` and its own end | The walks now cover those steps, and point to `dispatch` |
| Partition, task, stamp, slack, mark, turn, root, copyset, manifest and inventory were not defined, nor the two meanings of *committed* | They are defined |
| A partition was said to leave "as an incoming partition", and several comments had no subject or could be read two ways | Rewritten |
| The journal names files that are gone, often with no warning | Its index says so, and so does the second balancer's entry |

## What is left

These need changes to code.

- **Some work in the leader's turn still grows with partitions.** `Manifest::begin` lists and sorts them all for each checkpoint that writes a field, in the state machine.
  The allocator also plans joins and drains within the turn. Neither was timed for this review.
- **Several types share a name.** `Mark` is a place in the history and a step on the tape. `Batch` is a grant's orders and a core's tasks. `Run` and `Plan`
  each have two meanings or more, as do `Planner` and *tick*.
- **`Ranks::watermark` is not the glossary's watermark.** It is `None` when no rank owes anything, and the lowest watermark is `Ranks::finished`.
- **Some names hide what is done.** `Checkpointer::is_reached` also changes the schedule. `write_shard` writes several shards. `Advice::Rearrange` has `restarts`
  for what the log calls `StartAgain`, and a *restart* elsewhere is a driver that is run again.
- **Old words survive [the renaming](names.md).** `GrainTuning` is in `protocol/src/grain.rs`, and a replica confirmation is still a `call`, from *roll call*.
  A job's coordinator is called `led` throughout `dispatch`.
