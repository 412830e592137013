# Ghost zones

## The problem

At a quarter of a degree, a step of the Fortran ocean took 310-335 ms on 16 machines of eight cores, which is slower than on one host
([the record](global-ocean.md)). Its solver makes about eight rounds a step, each of eight launches and a reduction. A launch takes a worker 0.1 to 0.2 ms,
and is followed by an exchange that takes 2.5 ms or more. The target was 100 ms a step.

## The options

| Option | Verdict |
|---|---|
| Deeper margins on each tile | Not built. It changes the stored layout, repeats work between tiles of one worker, and computes the fold in a turned frame, which changes the bits |
| One zone for each worker, as one task | Not built. The zone has five times as many cells as a core has, so it must be shared among cores |
| Whole copies of neighbouring tiles, whose outer cells go stale | Not built. The contract says what a cell's *result* depends on, but not that a kernel survives inconsistent inputs. One that checks its data, indexes by it or iterates on it could fail, crash or hang |
| **Copies of tiles that compute only the rectangle that is still needed** | Chosen. A kernel sees exactly its owner's inputs, so "works on any rectangle" is all that it must promise. Halos, land and the fold use the existing code, in the owner's orientation |

Since a copy has its owner's inputs, a failure in it is a failure of the owner's task, and is reported at once under the owner's number.
Waiting for the owner to fail instead would hang on a kernel that fails only on parts.

Ranks do not negotiate. One order lists every tile's owner, and each rank repeats the backward walk for the ranks near it. That order costs a byte or three
for each tile and rank, at each patch, but only in a job that has ghost zones. A rank is [now told only of nearby tiles](leader-at-scale.md#ghost-zones).

Constants are sent once. Sending them with each refresh would take seven planes for the ocean's two. The refresh for a loop's next round is sent before the
loop's test is known, so it overlaps the reduction. Neither was measured by itself.

**Tests that need no total.** If a worker's own maximum is above the limit, the loop cannot end, so the worker goes on at once. That needs no snapshot, unlike
speculation, which was not built. It does not help in the last rounds, when some regions have converged and their workers wait. Its gain was not measured by itself.

## Logs

Copies at first added to logs as their owners did: a test that logs each task's count of cells found 6,900 for 6,000. A log may stay open, so it is not enough to redirect a copy's `open`.

| Option | Verdict |
|---|---|
| Drop a copy's writes to a log's descriptor | Not built. The C library's streams and other programs write where the preloaded library cannot see |
| Redirect to `/dev/null` | Not built. A kernel may read what it has just added, or remove it |
| **Redirect to a private, empty file, and keep copies apart from owners** | Chosen. Compiled kernels had their own instances for copies already. A Python host is shared until the job opens a log, so other jobs pay nothing |

A private log that stays open is a deleted temporary file, which takes room until the job ends. The first version failed every Fortran job that had a log:
gfortran looks at a file before it opens it, and that look, with no addition after it, counted as a race with the owners. A copy's looks at logs are now not reported.

## The question for separate machines

On one host with delayed links, ghost zones shorten the ocean's step, but that host has neither 128 cores nor the limited bandwidth of real links.
How long is a quarter-degree step on 16 machines of eight cores, with and without them? Does the leader choose the best k there?
Do finer tiles help or harm there, and does the headline job stay without ghost zones?

## Results

Each figure is one run, in milliseconds a step. The machines are shared and differ between sets, so compare only along a row. Their least round trip was about 2 ms.

| | k = 1 | The leader's choice | k = 8 for every kernel |
|---|---|---|---|
| Ocean, 1 degree; one overloaded host, 4 x 2 cores, `bench/grain/delayed.sh 1150` | 419 | 250 | 375 |
| Ocean, 1/4 degree; first set of 16 x 8 cores, 179 tiles | 251 | 152; 218 while traced | 494 |
| The same on a second set, with 812 tiles and tests that need no total | 401 | 205; 305 while traced | |
| The same on a third, very noisy set, with 380 tiles | 365, 493 | 316, 316, 250 | |
| Shallow water, 1024 x 2048, 80 steps with their start; first set | 87 | 72 | 55 |
| The same for 200 steps; second set, finer tiles | 145 | 66 | 83 |
| The same on the third set | 136 | 65 | |

The first row had MPI's digest. So did a run of 400 steps on the third set. Otherwise, the runs of one length on one set had one digest.
The shallow water's differed between the second set and the third, with k = 1 too. Its driver makes the first state with NumPy's `sin` and `exp`, and some machines of the
third set lacked AVX-512, which is the probable cause. On one host, turning off NumPy's AVX-512 changed the digest, while three levels of the kernels and two clusters gave the same one.

On the third set, 179 fixed tiles took 531 and 995 ms. The headline job on automatic tiles got no ghost zones there. Its goodput was 0.725, against 0.716 with them
turned off, and 0.665 on another seed.

**The target of 100 ms is missed.** In the traces a round computes for 2 to 5 ms, and lasts 13 to 20. The rest is the wait for about half a megabyte of refresh for each worker,
and for the reduction behind it. A ghost zone saves waits but no bytes, and these links are tunnels that take the workers' own CPUs. The three-dimensional launches and their exchanges take 45 ms or more.

## What failed

- **A tighter bound on which ranks can copy a tile** (f3c8af09) took distances along each axis, to make planning cheaper in large jobs. Beside a pole, a rectangle that holds
  both a side strip and a strip from across the fold covers its whole tile, and so the zone spreads by a tile at each exchange. An owner then did not send what a copy awaited.
  The simulator's grids are too small to show that. The ocean hung after the loss of one of 16 machines, and a test on ragged regions then found this fault, though not in that
  run. The bound is again one link for each exchange. With the same 380 tiles and two levels, on one host with delayed links, the ocean then lost three of 16 machines in turn, and gave MPI's digest. So did [a run on 16 machines](main-job-on-machines.md#the-ocean-and-the-ring) that lost one.
- **The root reported a launch's time as the sum over its tiles.** After three of six rollbacks on eight machines, the headline job got ghost zones for a few seconds. We infer that the root's first grant
  had ended when only a tile or two had run. It now reports their mean, times its number of tiles. Six more rollbacks on eight machines then gave none. Neither the simulator nor one host showed this fault, so it has no test.
- **One k for all kernels** doubled the step: copies then compute the three-dimensional launches, and are sent their fields. So k is chosen for each kernel.
- **The reach across a fold was one column short** for faces on a fold through cell centres. I had derived it by hand. One random program in 400 showed it,
  through the comparison with owners. A test now tries every cell, kind of point and fold against the halo code itself.
- **A refresh took the stamp of a send** that the template had moved ahead of the stretch, and jobs hung in the simulator. Exchanges now nest.
