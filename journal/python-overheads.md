# What Python tasks, blocks and first launches cost

## The problem

[After the engine was replaced](after-the-engine.md#did-any-other-job-get-slower), an empty NumPy task cost 25 to 37 µs, against 20 to 23 in 2c8e4fa. A first launch cost the driver 150 to 220 ms, against 41. The driver of `examples/ocean` spent about 2 ms of CPU on each step, on CPUs that it shares with the workers. The aim was to cut all three with no check weakened.

All runs are of release builds with Python 3.11, on eight reserved CPUs of a virtual machine whose other CPUs had a load of 100 to 240. The versions took turns. Runs of one version differ by up to a half, so small gains are uncertain. 2c8e4fa was not run again.

## A task

These are microseconds of a core for an empty task, from `bench/python/task_overhead.py`. Each row adds to the one above. An empty C task cost 1.7 to 2.8 throughout.

| | One kernel | Two kernels in each step |
|---|---|---|
| Before | 30.3, 27.1, 29.5, 30.9 | 48.2, 40.3, 41.1, 44.5 |
| A host's own import hook is no change to `builtins` | 23.9, 22.4, 23.6 | 26.7, 21.6, 23.3 |
| No search for secrets if the kernel spells none | 20.6, 20.4 | 20.1, 21.3 |
| Guards skip unchanged dictionaries, and a flag replaces a weak set | 18.2, 20.1, 24.6 | 17.6, 20.2, 22.4 |

**The cause was the order of two lines.** A host noted the contents of `builtins`, and then replaced `builtins.__import__`. So `builtins` counted as changed in every host, and lost the guard that reads only its version. Each task then looked up 150 names, which took 4 µs, and each change of kernel described the whole module again. The benchmark had only one kernel, so it never showed the larger cost. It now has a case with two.

A library may really add to `builtins`, so the slow path was fixed too. The comparison's verdict is kept while the dictionary is unchanged. Guards on entries, keys and items now skip a dictionary whose version is the one that last passed. That is off from Python 3.13, where an instance's dictionary can change without a new version. Timed alone, it cut the guards of settings from 2.7 to 1.3 µs. The search for secrets took only 0.3 µs alone, so most of the third row's gain is probably noise.

**What remains.** The aim was to be well under 20 µs, and it was missed. Called in a loop within one process, all of a host's Python code for a task takes 5.4 µs, a change of kernel 0.9 and each view 0.3. With the worker's 2, that is about 9. The rest comes from switching processes twice for each task: in a profile Linux takes 23% of the time, and everything else runs slower than in a loop, presumably on colder caches. No function in user code but the interpreter's loop (11%) and `sched_yield` takes over 2%. Merging all checks into one native call could save only about 1.5 µs, and was not built. The next real step is to hand a host several ready tasks at once, which needs a change in the engine.

## A step of the ocean's driver

We guessed that the 13 launches mattered. They were 7% of the profile. The two tables of the `repeat` block, of 40 rows each, were 79%.

These are microseconds of the driver's thread for a step, at 2 degrees on three workers of two cores.

| | |
|---|---|
| Before | 1851, 2332, 2023 |
| Each code object is described once, since it cannot change | 1334, 1866, 1706 |
| The global generators and the environment are hashed only when their guards break | 980, 1191, 1373 |
| Functions, tuples and Stencil's own objects are recognised first | 1033, 1109, 1180 |
| Cheaper `halo`, `write` and test for a set-up call | 1124, 1465, 964 |

The last two gains are within the noise. Timed alone, a native launch with `write` and `halo` fell from 6.2 and 8.4 µs to 3.7 and 3.8. A whole step took 12.7 to 15.2 ms before, and 12.0 to 13.9 after.

Small tables could be [kept under guards](tables-of-blocks-under-guards.md) as large ones are, which would remove much of what is left. That was not done, because every block would then keep alive the arrays and files that it had reached.

A launch over 4 tiles of 16,384 did not get faster: 42 to 56 µs before, and 49 to 57 after, in five runs each. The driver takes only 7 to 9 µs of that, so the guess that it was the limit was wrong. Each launch needs the halos of the one before.

## A first launch

The driver's thread took 213, 138 and 199 ms before, and 146, 121 and 92 after. Three things make up most of it.

- **Digests of the installed packages,** of which there were 170. Sorting plain lines and finding each package's by bisection cut 71 ms to 37. The digests are the same.
- **Samples of the C library's 32 functions.** Jobs store these, so they must stay the same. Up to four threads now share them. Measuring the machine took 27 to 34 ms of wall time, against 54 to 81. It saves no CPU time.
- **Reading NumPy's variables** takes 22 ms, as before.
