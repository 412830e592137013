# Twins, or sealed statics and a process for each core

## The problem

[A twin](checking-every-task.md) runs each task of a library with a static work array a second time. An independent reviewer (a model) proposed another design.
A library's memory becomes read-only after its set-up, and a store to it is refused. A library that must write there says so, gets a process for each core, and is checked only by `stencil run --check`.
Legacy Fortran with saved work arrays must run unchanged, and no check may get weaker.

## What we measured

We did not build the processes. Two prototypes bound the design from both sides.

**Sealing alone,** in the reviewer's standalone host, on eight Fortran kernels:

| Kernels | Outcome |
|---|---|
| Sound, with constants from a set-up call or with local work arrays | Both run. They have no twin today either |
| Sound, with a static work array or with a table from the first call | **Both are refused** |
| Wrong, with a late counter or a changed table | Both are refused |
| Wrong, with a `threadprivate` counter or the run-time library's generator | **Both run** |

So every library that has a twin today would take the other path. **That path is today's worker with twins switched off,** plus a hand-over that the reviewer timed at 4 µs.
These are microseconds for a five-point task on 64 by 64 cells, on one core, in three turns. The first two runs with twins were disturbed, and took twice as long for local arrays too.

| | A local work array | A static one | Wrong kernels of `test_state_that_matters_in_one_step` that are refused |
|---|---|---|---|
| With twins | 31, 31, 13 | 47, 44, 44 | 6 of 6 |
| Without | 16, 18, 13 | 14, 14, 13 | **0 of 6** |

Without twins it is three times as fast, and six wrong kernels give an answer with no error.

## The choice

**Twins stay.** A work array and a counter are both stores to the library's memory, so a seal cannot tell them apart. They differ in whether a task reads a byte before it writes it, which pages do not show.
Only a second run shows that, or a compiler that checks every load, and libraries may come without their source.

A process for each core is worth having for other reasons, beside twins and not in their place. By reading, it would end the shared statics of installed libraries and both issues with global plugins.
It would also make [a seal](sealed-inputs.md) cost 4 to 13 µs on any number of cores. It would not end the unchecked statics of libraries with no twin, or the skipped launches.
What stands in the way is its size: the calls of `stencil.h`, set-up calls, audits and the watch on files all assume the worker's own process.
