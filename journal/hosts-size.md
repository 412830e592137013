# Making the client, the command, the hosts and the network smaller

**The problem.** These parts had 20,600 lines, and we hoped to remove 1,500 of them without a loss to users: by using libraries, and by
deleting what was built twice or had been made redundant by [the kernel contract](kernel-contract.md). The guess was too high. We found
about 700, of which 216 only moved to the tests.

## What went

| Before | Now |
|---|---|
| Two ELF readers, in Rust and in Python | One, on the `object` crate, which the backtraces need anyway |
| Three readers of `/proc`, two of control groups, one of sizes | `procfs`, `forensics/src/cgroup.rs` and `parse-size` |
| Log rotation by hand | `tracing-appender` |
| `stencil logs` without a job, which merged one host's log files | `sort DIR/*/logs/*.log` |
| A task and a channel for each controller in the search for a leader | One task |
| Two lists of the package's exports, and three scans of bytecode | One of each |
| A launch's lists in the Python crate and again in the client; classes for a job's wishes and for set-up calls in both languages; two tables of the types' names | One of each |
| A lint for kernels that enumerate a set of strings | `stencil run --check`, which finds every dependence on such an order |
| Each crate's entry points for fuzzing, in `src` | The same files in `tests` |

## What stayed, and why

- **Our own pickler.** `cloudpickle` ships a function once. It cannot say that a captured variable has changed since, which is what keeps
  a launch both cheap and right.
- **The lints for loops and for rebinding, and the audits of native kernels.** `--check` finds most of the same mistakes, but only for a
  user who runs it. These refuse a wrong answer in every run.
- **The notice of edited parameters** (`_lints/edits.py`). A driver that skips a loop's steps repeats no statement that could differ, so
  nothing else would say that a run mixes two settings.
- **The mesh's own opening of connections.** Moving it to the `Listener`, on a thread of its own, looked like 160 lines. But the
  listener's answer depends on the polling thread's state, and records may follow it at once. So it needs a hand-over between threads, a
  second deadline and a new wire format, which leave about 80. That does not pay for changing how links recover.
