# Running the checks side by side

## The problem

`.ci/run` took 38 minutes on 32 cores. Most stages ran in turn, and the Python tests had six processes.
The aim was 15 minutes, with no test dropped, eased or retried.

## What was tried

1. **Everything at once,** after one build. It was never run whole. The Rust tests alone, beside the
   Python tests and other work, took the load above 400, and nine tests with real processes failed.
2. **Two groups,** with the Python tests apart from the rest (commit f67844a5). The load reached 990.
   The dashboard's tests failed after 285 s, and the fault test with Python kernels after 310 s. On a
   quieter machine they pass in 53 s and 13 s.

   The wrong guess was that `nice` would make the compilers and the simulator give way. It did not help
   enough, since the fault tests start ten loaded clusters and fill the machine by themselves.
3. **Three groups,** with the Rust programs that run against the clock one at a time. Chosen.

## Where the time goes

These are single runs, each beside one or two other suites.

| Suite | Seconds |
|---|---|
| The debug build and the Python module, side by side | 123 |
| Python, 3,129 tests in 16 processes | 646 |
| Rust: faults, cluster, unit tests, crashes, jobs | 158, 72, 69, 21, 16 |
| Known issues | 214 |
| The wheel, built and tried | 111 |

The Python tests took at least 115 CPU-minutes, without their clusters' own processes. About a third
of them now run under three more versions of Python, where one was tested before. The whole took 27 minutes.

## Where CPU went to waste

The groups stayed as they were, and we looked for work that no test needs. All figures are from a host
at a load of 18 to 35. The small ones are means of five runs, in CPU-seconds.

| Change | Measured on | Before | After |
|---|---|---|---|
| `OPENBLAS_THREAD_TIMEOUT=4` | `import numpy` | 1.71 | 0.15 |
| | `import scipy.linalg` | 2.91 | 0.44 |
| The package's bytecode is compiled once | Importing `stencil.Job` | 0.70 | 0.45 |
| Both | 139 tests, chosen by a hash of their names, one run each | 640 | 501 |

- **OpenBLAS starts a thread for each core, and each spins before it sleeps.** Every driver paid for that.
  It may also explain part of the loads of 400 and 990 above; we did not check. `OPENBLAS_NUM_THREADS=1`
  saves as much, but would ease the tests, since a driver's threads must differ from a host's one.
- **Where `PYTHONDONTWRITEBYTECODE` is set,** each driver and host compiled the package again. We compile
  only the package. Unsetting the variable would also cache the modules that tests rewrite within a second.
- **Work that reads no clock moved into the first group,** whose builds leave cores idle as they end.
  That is the simulator's tests, and the other Pythons' environments, which take 57 s.

What is left is spread evenly. In a sample of 67 tests that took 193 CPU-seconds, pytest's own processes
took 47, 123 hosts 38, 40 controllers 27, drivers about 25, workers 12 and nodes 9.

## Considered and not done

- Caching pytest's rewritten modules saves 2.4 s in each process, once.
- C and Fortran objects were already cached, and compilers took about 1% of that sample.
- The Python module compiles the workspace's crates a second time, in 57 s, though not their dependencies.
- An optimised Python module would lose its debug assertions, or compile everything a third time.
- Running the timed Rust programs or the known issues beside the Python tests might save six minutes.
  That is what failed above, and we had no quiet host on which to show that it is now safe.

These changes alone do not reach 15 minutes.

## A full disk

A run of 976f7fa3 hung in the Python tests until its limit of 90 minutes. The stage's output ended in the
middle of a word, exactly 4,096 bytes in, which is what make's buffer file does on a full disk. That is the
only evidence, since the run was not repeated. The disk had about 30 GB free at the start, the builds took 11,
and pytest's folders held 19, because it keeps every test's files. The README said 10 in all.

Nearly 9 GB were the shared clusters' folders, where each controller's log holds the large captures. The rest
were exports and the clusters of single tests. Files over 1 MiB are now deleted as each test or shared cluster
ends, and `make test` refuses to start without room. pytest's own `tmp_path_retention_policy` was not used: it
gives a later test the same path, and a shared cluster remembers paths.
After the next whole run, pytest's folders held 181 MB, and the clone with its builds 13 GB.

## A second attempt: 40 minutes, and one failure a run

The suites grew, and `.ci/run` took 2,380 s: 1,146 for the Python tests beside the other Pythons, 436 for Rust,
and the rest for the builds and the last group. Its last two runs each failed for one test. The aim was 20 minutes,
and no failure by luck. The host was shared, so the figures below are from six of its cores.

| Change | Why | What it gains by itself |
|---|---|---|
| The other Pythons run in `make test-nightly` | They took half of the machine from the Python tests | An estimated 166 CPU-minutes, and room for 26 processes instead of 16 |
| So do the expected failures | One passes whenever a race hides its bug, and a strict one then fails the run | About 140 tests cannot fail it. The known issues' stage took 214 s |
| A new process and shared cluster for each file | Work stealing changed which tests shared a process. Earlier runs failed on another file's open stream, objects and memory | The order is the same in every run. It costs about 200 more starts of pytest and a cluster |
| The longest files begin first | A file's length is known from `durations.toml` | Not measured. No part takes over 300 s, where the longest file takes 690 |
| Restart points are spaced by steps | An export fell at a point or beyond one as the clock decided, and those are different code | No time. No test had to change |
| The shared cluster's failure timeout is 30 s | A starved process would count as lost | No time: eleven tests took 42 s with it and 35 s without, side by side |
| The waiting suites run beside the Python tests, on six CPUs of their own | They had a group to themselves | That group's time. Slurm's 45 tests pass on six CPUs in 215 s, and use 65% of them |
| The simulator and the planted bugs fill the Python tests' idle time | They read no clock | Not measured |
| A fixture cancels only jobs that have not ended | It cancelled every job that the shared cluster had ever had, after each test | It took 634 of one file's 870 s |

The whole Python suite then ran with eleven processes on six cores, which is nearly twice CI's load. It took 45 minutes and 267 CPU-minutes,
and its longest test 170 s of the 300 allowed. The one failure was the race in set-up calls that had failed the last CI run: a real bug.
`durations.toml` began as that run's times multiplied by 0.6, which gives about the total of CI's last run.

**The estimate is 24 minutes:** 4.5 for the builds, 12 for the Python tests and 7 for Rust.

**Wrong guess: that some large waste was left.** In seven minutes of samples, the interpreter took 39% of the CPU, the kernel 25%, Stencil's compiled half 19%,
and compilers 3%. So optimising the Rust would save under a fifth, and lose its assertions. A `stencil` command starts in 0.04 s, and a cluster in 0.5 s.
A shared cluster takes about 17% of a core even in files that seldom use it, most of that in its controllers.

**Found on the way.**

- `test_a_driver_may_die_at_any_sync` failed once under load. Its output's thread had shown the records that the test meant to show itself.
  With that thread's period cut from 100 ms to 0.5 it failed again. The cure is to stop the thread before the first write.
- `test_no_planted_secret_can_be_read[mpi]` fails unless the folder above its own is writable, as `/tmp` is. The job's store then lies up there, outside what the test searches.
  Inside, the test finds the mailbox's variables, because it tells the stranger every name, and a secret name is what protects them (`mpi-files/src/mailbox.rs`).
  So that case does not cover the store. `make test-root` now always uses `/tmp`, as CI did.

**Not done.**

- The Rust programs that read no clock take 160 CPU-seconds in all, so moving them gains under a minute.
- Those that do read it take nearly seven minutes, in turn. Running them beside the rest is the only way to 20 minutes, and is what failed above.
  On CPUs of their own they would still share the disk with the Python tests' syncs. Try it on a quiet host.
- Forking each test would be cheaper than a new process, but a file's tests share fixtures and threads.
- A point at every step would be simpler, but then no long loop would be exported beyond its point. Loops of under nine steps now never are, unless their test chooses the steps.
  The default spacing runs in `test_spacing_of_points.py`, with a supplied clock, and in the suites of Slurm, faults and known issues.

**The first whole run** took 30 minutes, on a host that other work loaded for the first 20. It failed in five stages. Four were real faults of that day's changes: an import cycle, a panic in the simulator, a refused finish and a count of allocations.
In the fifth, a batch job stayed in Slurm's queue after its driver had printed its result, while the load average was near 500. We did not find why. `make test-nightly` then passed in 11 minutes.

The second run had another import cycle, and the same Slurm test failed in another way: the script took a preemption's signal for the time limit's. We infer that Slurm still showed the job as `SIGNALING`, which now counts as running.
