# A contract for kernels, in place of guesses

**The problem.** Three [hunts](shared-mistakes.md) for scripts that give another answer than plain Python each found more, and each fix added a detector. A review then
wrote 48 scripts of the kind that scientists write. Only 27 gave plain Python's answer, against 28 before all that work.

[Snapshots](snapshots.md) were sound, and their guards saw every change that a kernel made to what it had captured. The trouble was the next step, a guess about whether
the change mattered. It read the driver's bytecode for other readers of the same name, and called the kernel again on a fresh copy, for a share of the kernel's time.

- It corrupted output. The second call ran on the tile that the first had updated, and netCDF4 wrote that: 32 of 800 files held the next step's data.
- It passed real state, such as a running maximum in a dictionary.
- It refused harmless code, such as a flag for warning once, and a user could not overrule it.
- Its verdict depended on timing, and on the version of Python.

## The options

| Option | What we know of it |
|---|---|
| Guess better | No tool can decide this for every kernel. Of the 48 scripts, the hunts had fixed 8 and broken 9 |
| Check nothing, as Dask and Ray do | Quickest, but a shared generator or a running total is then silently wrong |
| Make captured arrays read-only | Free, but it covers only arrays, and Cython's and Numba's signatures reject read-only ones |
| **Refuse every undeclared change** | In a trial, 7 of the 27 working scripts needed one declaration, and all ten that misused what they captured were refused |

We chose the last, with `stencil.scratch` as the declaration, and [`stencil run --check`](../docs/checking.md) for what a declaration could hide.
Guards now run after every task, and no Python kernel is called twice.

## What it costs

Microseconds for a step of eight small tasks on four cores. Real; three runs each in turn, on a busy host, so differences under a factor of two mean little. Both columns use one
development build of the native half (`bench/python/contract_cost.py`, [raw](../bench/results/python-contract.jsonl)).

| The kernel captures | With guesses | With the contract |
|---|---|---|
| Nothing | 88-110 | 80-110 |
| A work array | 66-144 | 77-231 |
| The loop's `step` | 803-989 | 613-801 |
| A model with a clock and a work array | 1,397-3,408 | 944-1,302 |
| A growing list | 2,046-3,753 | 823-1,699 |
| A dictionary of 100,000 items | 1,372-2,083 | 1,412-2,560 |
| A DataFrame | 164-351 | 253-463 |
| A mapped table of 32 MB | 1,942-3,519 | 97-211 |

The first twenty tasks of 10 ms of a kernel with a scratch variable took 0.49-0.51 s, and now take 0.21-0.23 s. A DataFrame got slower: its guards, some 50 to 100 us, used to
be sampled. We kept them on every task, since a verdict that depends on timing was what we set out to remove. Only an array of over 1 MiB is still sampled, by count,
and only before Linux 6.7, where comparing 32 MB would take longer than a task.

## What was harder than it looked

**Reading changes libraries' objects.** We tried 35 kinds of read on objects of pandas, xarray, SciPy, NumPy and the standard library. Under the old guards, 12 counted as changes: indexes fill caches, a sparse
matrix rebinds its arrays to equal views, and a triangulation computes its transform on first use. So a library's object is compared by value, and may fill in attributes that were absent,
`None`, or private caches. Two reads still need a declaration, and both do change what the object holds: a `defaultdict`, and a sparse matrix with unsorted indices.

**Scratch can hide a clock.** The plan was that restart points ignore whatever is declared. But the refusal of `self.buffer = ...` suggests `stencil.scratch(model)`, and the driver may
also advance `model.time`. A restart would then have gone on with the first time, silently. So scratch that a kernel captures is still compared, unless it is an array.

**Whole classes bring the driver's data along.** The plan was to send every method, so that a library can call one that the kernel never names. A model's `report` method then makes its
history travel at each launch, and its start time makes a rerun differ. Members now travel unless the driver's own code names them, and only if the kernel uses a library that could call them.

**Always sending the working directory** would have refused a driver that is run again from another folder. It travels outside the fingerprint by which launches are compared.

**A job cannot drop a kernel,** since kernels are numbered in its schema. Sweeping those of a growing list would have changed the schema, the log and the workers. Instead, after 32 declarations of one function, the hash of its manifest
becomes four more parameters of one last kernel, and the manifest is swept like any other piece.

**Log records** travel as lines of JSON among what a worker prints, which needed no new message. They share its limit of 16 KB a second.

## Python's versions

The tests pass on 3.11, 3.12 and 3.13 (`make test-python-under PYTHON=...`). We had no native 3.14. We ran the code that reads bytecode, pickles kernels and guards them under CPython 3.14.2 for WebAssembly, with a
stand-in for the native half. That found two changes: a subscript is now a `BINARY_OP`, and small integers have an instruction of their own. The whole suite has not run on 3.14.

## Wrong guesses

- That deleting the guesses would shrink the package. The fixes that the review asked for added more lines than the guesses had. They were paid for only by merging three readers of bytecode, three tests for the user's own code, and other such copies.
- That JAX's registry of pytrees could simply travel. Reading it took nine lines and worked with JAX 0.10, but the JAX that Python 3.12 installs no longer has that private table. Rule 4 stands: register in `job.setup`.
- That a setting which a kernel changes must last, as it does in plain Python. Undoing it needs no rerun to judge it, and a kernel that begins with `np.seterr` works either way.
