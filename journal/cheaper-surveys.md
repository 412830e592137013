# Making the comparison of packages cheaper, and ending its special cases

## The problem

[Packages are compared with a fresh import](packages.md). A first launch with SymPy took over a minute, and every driver and
host paid to start. A few libraries also had special cases by name.

## Where the time went

One kernel differentiates an expression with SymPy. These are the CPU seconds of its first launch on the reference runner, in a
development build, as driver + other processes. Each row is one run and includes the rows above it. The load was 20 to 35 on 32 cores.

| Change | Seconds | Why it was needless |
|---|---|---|
| None | 24.4 + 13.7 | |
| Pause the collector of cycles while a table is made | 13.3 + 8.9 | It walked again and again through millions of new tuples |
| Parse a function for its imports only if it names a loaded package that the survey lacks. Walk again only for new modules, and pair again only when that may end the search | 4.9 + 9.6 | 290 parses of SymPy's files and five pairings found nothing new |
| Try more hash seeds only for an object that really has another order | 4.1 + 5.2 | Four of six fresh imports were for modules that hold a method of a random generator |

The last cause was guessed wrongly at first. Comparing the children as a multiset, and not as a set, gained nothing (5.4 + 9.6).
Those modules did not differ at all: they were listed only because a child had to be replaced.

The second row also has a gain in hosts and fresh imports, which no longer note what their listed libraries held at first. Sampling
the maths library now hashes its results in one call, for the same digest: 53 to 58 ms a process, against 77 to 95.

These are the old and new code side by side, at a load of about 150, with bytecode cached and one thread for OpenBLAS.

| First launch | Runs | Driver before | Driver now | Other processes before | Now |
|---|---|---|---|---|---|
| NumPy alone | 5 | 0.18 to 0.25 | 0.15 to 0.22 | 0.38 to 0.42 | 0.32 to 0.41 |
| gsw | 3 | 0.30 to 0.35 | 0.23 to 0.32 | 0.81 to 0.97 | 0.66 to 0.78 |
| MetPy | 3 | 3.5 to 4.6 | 2.7 to 3.2 | 7.0 to 7.7 | 5.5 to 6.8 |
| SymPy | 2 | 26.2 to 27.0 | 3.8 to 4.2 | 12.4 to 12.6 | 5.6 |

With NumPy alone, the 41 ms of commit 2c8e4fa are far off. Three parts of like size remain: the sample of the maths library, the index of
all installed packages (139 here), and the reading of NumPy's 100 modules. Each is a comparison that ended a wrong answer. An index
kept on disk could save one of them, but a stale one would admit an unlike machine, so it was not built.

Most of the CPU of a short script was not Stencil's. Of 3.1 s, 1.2 went to the 32 threads of OpenBLAS, which spin as NumPy is imported,
and 0.45 to compiling Stencil, since the machine forbade Python to cache bytecode. Fresh imports now keep those threads from spinning.

## Special cases

| Case | The rule that had failed | Now |
|---|---|---|
| `colorama` was a listed tool | A driver has two standard streams and a host has one, so tables saw other sharing. Any package that kept both was refused | All standard streams are one atom, also those that a wrapper has replaced. A host does not take its own for a captured object |
| `xdist` and `execnet` were too | None was found. The tests of packages, settings and capture pass in parallel without them | Removed |
| The option tables of pandas and xarray were named twice | What travels as a setting must not travel as a variable too | The table of settings says which dictionaries it carries |
| A SymPy expression was refused, since unpickling computed its `_mhash` | Tables left out an object's kept hash, but the check of a copy did not | Both use one test |

The first attempt at streams mended only the check of a copy. It passed the tests, but refused a script that calls `colorama.init()`.

Two cases have no rule:

- A tree of scikit-learn counts its queries in its compiled state. Nothing tells that count from the position of a random generator,
  which changes in the same way and decides results. So the refusal stays, and names `stencil.scratch`.
- `numexpr.evaluate("a*3")` looks for `a` in its caller's globals. Sending every global that a string names would also send `u` for
  `data["u"]`, and take a new snapshot whenever that changed. So the task still fails, but its error now gives the line to add.

## Generated cases

`test_generated_packages.py` now also runs each script on a cluster, kills its driver after a random launch, and runs it again.
327 scripts of four cases, with seeds from 1480 to 4999, took about 2,300 s of CPU before the run was stopped for time. The last changes, to hash seeds and to
streams, came after that run. Seeds 5000 to 5399 then passed on the final code, in 711 s. That brings the test to 3,188 cases, of which
1,700 had a killed driver. The aim of 5,000 would take about 3,200 s more.

No answer was wrong. The scripts from seeds 2080 and 2600 failed because the test gave the wrong remedy. A set-up function had removed an
object with its own pickling from the package, and the script still held it. The refusal says to move it to the package, so the test
now does that, and both pass.

## Why the package has more than 13,000 lines

`vulture`, a search for unused names module by module, and a search for repeated runs of four lines found no dead function, and under ten
lines that were written twice. Coverage of the whole suite was not measured. So the aim cannot be met without dropping a promise.

| Part | Lines | What would go with it |
|---|---|---|
| The public interface | 2,429 | Jobs, fields, launches, values and loops |
| `_io` | 2,460 | Reading NetCDF and Zarr by their conventions, and output that survives a rollback |
| The comparison of packages | 1,923 | Seven silent wrong answers would return |
| `_state` | 1,727 | Restart points of the driver, with what they share |
| Settings, variables and machines | 1,195 | The same bits on every machine, and secrets that stay out of the log |
| Files | 911 | Reruns and rollbacks of scripts that read or write files |
| Numba, JAX, Fortran and `_libraries` | 830 | Compiled kernels, and the refusal of stale frozen values |
| The rest of `_shipping` and `_capture` | 2,931 | Exact copies of kernels, tables, and the guards that keep a launch cheap |
| The rest of `_hosting` | 926 | Running tasks and set-up functions, and refusing a task that changes what it captured |
| `_lints` | 822 | Refusing a `repeat` or `when` block that changes Python's state |
| `_check` | 713 | `stencil run --check` |
| The rest of `_driver` | 558 | Finding a cluster, naming jobs, and notebooks |
| In all | 17,425 | |

The design expected its tables to cost less than the guesses that they replaced. But comparing also takes code to send each difference,
to keep kernels apart in one host, and to word each refusal. Only the 107 lines of `_state/legacy.py` are there for an earlier version, and
its exports need them. Reaching 13,000 would take, for instance, all of `_io`, `_check` and `_lints` and more.
