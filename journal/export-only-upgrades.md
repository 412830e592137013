# A job runs only under the release that began it

## The problem

A driver could be run again after an upgrade, and go on with its job. That took a reader for the Python kernels of 2c8e4fa, two earlier
recipes for compiling libraries with a copy of their Fortran module, and a way to waive the comparison of launches. It also gave five open
issues, and bound every new design of saves and kernels to run the old ones' jobs. The product was at 109,748 lines, with a limit of 110,000.

## Options

| Option | Result |
|---|---|
| Delete that code, and let a rerun fail as it may | No new lines. But workers would still replay an old job's history, which is how "Logs across an upgrade" arises, and the refusals name no remedy |
| A format in each job's spec | Every maker of a spec must set it, and the default would mean "old" |
| A format in `Op::TakeOver` | The simulator logs that only once it has replaced a log, so its running jobs would be taken for old ones. Not built |
| **A command of its own, `Op::Format`** | Chosen. 53 lines |

A real leader logs its format before any request. If the state had a lower one, every live job fails, and keeps its checkpoint. A failed job could
already be exported and resumed. What is new is that these jobs cannot be retried, and that no job may begin under their names until they are
resumed or cancelled (`controller/src/state/upgrade.rs`). The deleted code is in 4c9c93ad.

**What users lose.** The work since the last checkpoint, unless they export before they stop the cluster. A job with no checkpoint must be begun again.

**What stays, for stored data.** The versioned fields and the old meanings of logged commands, since a log must be applied to find its checkpoints;
`_state/legacy.py`, `exported_land.py` and `--same-script`, for exports; and the notes of unended jobs, which protect results until a rerun is refused.
So three issues stay too. "Edited script on an earlier export" and "Mix of earlier exports" come from what those exports lack, and "Earlier MPI programs"
could end only by refusing the programs that their exports need.

**Tests.** `test_upgrades.py` and `test_earlier_cluster.py` now take every job through an export, to the same answers and records as before.
`test_stored_by_82057b98.py` does so with three controllers, and with one copy of each pack. All copies of a stored cluster have the same keys and
addresses. Two tests that ran at once heard each other's witnesses, and refused to start, so they now take turns (`stored_clusters.py`).

## The search for other lines

The aim was 1,400 lines, and it was missed by more than half.

| Change | Product lines |
|---|---|
| Going on across an upgrade, less the refusal that replaces it | -208 |
| MPI calls pass their tuples whole, and the members are named once | -147 |
| Derived `Debug`, `Display`, `From`, `Default` and read-only fields | -115 |
| Several ids in one call of their macro | -44 |
| One method for what a cluster says at a job's opening | -32 |

The wrong guess was that so large a tree holds much dead or repeated code.

- **Dead code.** Every `pub` function, field and variant was marked as deprecated in a copy, and the compiler listed the uses in the product. What had none
  was a hook of the simulator, or a part of the Rust API for drivers. One method was dead. No switch is off, and no Python attribute goes unread.
- **Repeats.** Only ten runs of 45 tokens or more stand twice in the product.
- **Reading** about 20,000 lines found under 1% to remove, outside the MPI calls.
- **Tried and dropped.** Deriving `Display` for the controllers' reasons to wait saved under ten lines, and read worse. Most of the 96 plain accessors
  have callers in many files, and would save two lines each.

The C and Fortran bindings that the build makes from the MPI calls are the same, byte for byte, as before.
