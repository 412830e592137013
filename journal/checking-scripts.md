# Checking a script: `stencil run --check`

**The problem.** A Fortran routine read the last column of a work array before writing it, in the easternmost tiles only. The pattern came from a real
ocean model. Of 24 runs on one four-core cluster, ten matched the reference run, nine gave nine other digests, and five were refused. The reference run
passed. Audits were paid for by time, so whether the mistake was found depended on the machine's load, and the guide's claim that a short job
is audited throughout was false. No test that is always on can be both cheap and complete. So we made the cheap tests simpler, and put
the complete one behind an option. [The contract](../docs/kernel-contract.md) says what it tests.

## Which runs

The plan had four: serial, isolated, retiled and restarted. **They passed the very script that they were meant to catch.** In serial order an eastern
tile always follows a tile of another width, so the array is allocated afresh, just as in a fresh copy of the library. Both runs give the intended answer.
Only a core that runs two eastern tiles in a row goes wrong. So the two extremes of history, all of it and none, do not bound the others.
We added a run that does each task twice in a row, which finds that script at its first launch, and one that shuffles each launch. All pairs of tasks would
be complete for state that lasts one task, but would cost the square of their number. We did not build that.

| Option | Why not |
|---|---|
| Run the script once, record its statements, and replay those in other ways | The driver's files and prints would happen once, and it could be as random as it liked. But its snapshots would hold what serial tasks had left in scratch, so the replay would agree with them. Nor would it show a driver that reads a kernel's setting, or a restart |
| Fork the driver for each isolated task | A trial missed 2 of 13 breaches, because a child inherits the hash seed and whatever `ctypes` has configured |
| Start Python for each task | Right, but it takes a few hundred milliseconds. It is what happens once a library has started threads |
| **Fork a host that has loaded real snapshots and has never called a kernel** | **Chosen.** About 13 ms a task. Both of those breaches have tests |

The first was not built. One surprise: Python seeds `random` anew in a forked child, and the guards blamed that on the kernel.

Retiling halves each tile, so the new tiles lie within the old, and a difference can be reported by the tiles that the user knows. With explicit tiles and a mask, the
documented `u[task.sea].sum()` rounds differently on other tiles, and all that follows from it differs too. So there only reduced values count, beyond
a share of 1e-5 of their terms. Retiling cannot see a minimum that comes from land, since every tiling with a coast agrees on it. The trials with made-up land
therefore moved to the isolated run. They used to run in production, where a kernel that saves its tile would have saved a false one.
What stays on is a rule that needs no second call: a Python subtotal must take `TASK`.

## The user's files

Run in place, a script's second run fails at `os.mkdir`, or starts from the restart file that its first run wrote. An overlay in a user namespace would hide
every write under the working directory at no cost, but many clusters and containers forbid those, so it would need a fallback anyway. We kept only the fallback:
a copy of what is small, links to the rest, and a first line that says what is shared. Zarr output at an absolute path has one owner for the whole check, so each run takes it over.

## Audits that stay on

They have no clock now. A kernel's 1st, 2nd, 4th... task in a copy of its library is audited, by the first copy in the worker to get that far. Auditing
in every copy, with no budget, would have made a worker's cores queue for the one fresh copy. These are real runs of the script above, with no check, on one worker of four cores and a busy host.

| Audits | Refused, of 24 runs |
|---|---|
| Paid for by time (46e52b2), twice | 4 and 3 |
| By count, each audited task run once more | 0 |
| By count, each run twice more in the fresh copy | 16 |

The second run in the fresh copy follows the same tile, so it needs only an eastern tile to be audited, and not two in a row. Four of the other eight runs still gave a wrong digest.
Which tile is a core's nth depends on timing, so only the check gives the same verdict every time. We lost one thing: a switch that is set late in a run
used to be audited at once, and now waits for the next power of two, or for the check.

`stencil.build` keeps the symbol table, so that both can name variables. They name all that tasks have changed, not the guilty one. Copying one variable
at a time into a fresh copy would tell, but would also copy pointers to memory that the other copy frees.

## What it costs

Real, one run each, with a development build on a busy host of 24 cores.

| Script | Tasks | Serial run | Whole check |
|---|---|---|---|
| The script above | 720 | 6 s | 26 s, to the breach |
| `examples/heat.py` | 7,575 | 1.3 s | 25 s; 110 s with the isolated run on one core |
| `examples/ocean`, at 2 degrees for 3 hours | 1,328 launches | 4.5 s | 30 s |

## Booleans

Workers had no boolean type. The driver guessed from where a value came, and the minimum of a kernel's booleans reached the next kernel as an integer, which indexes
where a boolean masks. Now the type travels with the value, and the guessing is gone. We follow NumPy where it differs from Python: `~True` is false, and the sum of two booleans is their `or`.
