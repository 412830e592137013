# A hunt for wrong answers in native kernels and restarts

A model that had written none of it ran 63 new scripts, just after [native state](native-state.md) and [restart](restart.md) were rewritten.

- 38 had C, C++ or Fortran kernels, on two workers of three cores, against what the same code gives serially.
- 25 were drivers that were killed and run again, or exported and resumed, or both: 66 runs, against the same script left alone in the reference run.
  Every export was also opened in xarray.

Three more jobs were exported while suspended, with the copies on two machines of four corrupted, and resumed on one machine. A damaged state and a short chunk were refused.
Two chunks whose names were exchanged were not: a chunk's checksum is Zarr's, which does not cover its place.

Dead and scratch fields, masks, automatic tiles, messages in flight, edited graphs, lists, subsets, outputs, forcing files, `repeat` and nested loops all came
back right. So did COMMON blocks, first-call constants, OpenMP, C++ exceptions and 800 MB of statics.

## What was found

| Script | It gave | Now |
|---|---|---|
| State in an array that `stencil_init` allocated, in a global `std::vector` or generator, or in the position of a file (5) | A wrong answer: no variable changed, so nothing was audited | Refused. A library that has allocated when it is loaded, or opens files, is audited |
| An optional namelist or file under a relative path (2) | A wrong answer: workers looked in their own folder, and took the defaults | Right. Each thread takes the driver's working directory |
| Flush-to-zero or a rounding mode set in `stencil_init` (2) | A wrong answer | Right. A constructor's modes are still dropped, since `-ffast-math` adds one unasked |
| `strtok`; `setenv` and then `getenv` (2) | A wrong answer | Right, and `gmtime` and `localtime` too |
| A counter that matters only past 3,000 calls, or every 1,000th (2) | A wrong answer | **The same** |
| A kernel that sets or allocates constants (3) | Refused, or a crash | Right |
| A `threadprivate` or `__thread` constant (2) | Refused, since copies moved between threads | Right. Such a copy stays on its thread |
| A kernel that prints, or appends to a log (3) | Up to twice the lines | Once |
| An object within the state that has a second name, or a view (3) | A wrong answer after a restart: the pickle made a copy | Right. It is restored in place |
| A module of the script's that is imported in the loop; `decimal`'s precision set in the loop (2) | A wrong answer after a restart | Right. No restart point is made, with a warning |
| A parameter edited before a rerun, or one that the saved state overrides (2) | A mixture of two runs, with no word | The same mixture, but the driver names what has changed |
| A resumed loop with fewer steps than the export | The later fields, with no word | Refused |
| An edited initial value of a field, under declared state | The exported values, as documented, with no word | **The same**, unless the script reads the array again |
| `functools.cache` round a function that reads a field | Refused after a kill, and wrong after an export | Right if the function names the field itself: no restart point is made |

Two faults were known and have been closed: exports that lack a field, below; and a submitted driver that a fault moved to an unlike machine, which failed its job and now moves on.

## Set-up calls

Most Fortran models have a routine that reads parameters and allocates tables. `stencil_init` takes no arguments, so it could not be given a script's parameters.

| Option | Verdict |
|---|---|
| A new call, such as `library.setup(...)` | The scripts that people write unprompted would still be refused. Not built |
| Copy the set-up copy's memory into the others | It holds pointers into a heap, on another machine. Not built |
| Repeat every early launch in each copy, on fields of zeros | A time step on zeros can divide by zero or never converge. Not built |
| **Repeat the launches that take only numbers** | Chosen |

Such a launch changes no field and returns nothing, so its library's variables are all that it can be for, and nothing needs guessing. The driver lists these calls in the
declaration of each later kernel, so the controllers, checkpoints and exports know nothing of them. A copy makes the calls that it has missed. One that is ahead of a task cannot go back, so another is loaded.
The calls run in the partition of the task that needs them, so an audit finds one that stores its rank. The list makes declarations grow, hence the limit of 128; a call beyond that which changes a variable is refused.

## Exports that lack a field

A checkpoint that [leaves out dead fields](dead-fields.md) was never exported. But a job that has lost its workers, or is suspended, can take no other, and that is just when its
allocation is ending. Taking a complete checkpoint before suspending would have covered only one of those cases. So the export names what it lacks, and the resumed driver refuses to read such a field
before it is overwritten. The unedited script always overwrites it first, since that is why it was left out. The name is a new optional key of format 1.

## Slow kernels, and what audits cost

Only a kernel's first audit was made whatever it cost. In a library that is audited from its first task, that compared a fresh copy with a fresh copy, and a task of
0.3 s then used up the budget for half a minute. One audit of a repeated task is now guaranteed as well.

| A core's time over its kernel's (real, a busy host, three runs each) | 80b0278 | Now |
|---|---|---|
| Tasks of 0.4 ms with a scratch array | 1.005-1.008 | 1.017 |
| Memory-bound tasks of 2.4 ms, for 15 s | 1.005 | 1.031-1.032 |
| The same for 80 s | Not run | 1.016-1.017 |

These are from `bench/python/native_overhead.py`, just before that guarantee was added. The short run still misses the target of 2%, because of the fixed time that a copy may spend early on.
Those early audits are the ones that find most mistakes, so they were left alone.

## What remains

- Audits are samples, and no copy sees as many calls as a serial run. Comparing the variables after an audit would find every counter, but also every timer and statistic, which are harmless.
- A library that is configured through `ctypes` in the driver, or through another `Library` that links to the same file, is another copy.
- If a worker lacks the driver's working directory, relative paths are not found there, and code with a default takes it.
- An object from outside the state that is put into it during the loop keeps its identity only if containers and plain objects lead to it.
- A large fetch still passes through the controllers' log.
