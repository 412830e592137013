# Mistakes that the reference run shares

The simulator, the fault tests and the audits all compare a cluster with the reference run. But both
use one Python package, one loader of kernels, one reader of files and one routine to fill halos. A mistake
there gives the same wrong answer twice, and every check passes.

## How we noticed

No test failed. We used Stencil as a stranger would, and compared its answers with
what the guide says. Two differed: a tile's corners were not zero, and a kernel ran with an old `cfg.dt`.
A search of the same layers then found over twenty. None was in scheduling, recovery or checkpoints. Nearly all lay where
data enters from Python, a file or a compiler, and something converted it or kept it without a word.

## What we found, and chose

We give the right answer where there is only one, and refuse where we would have to guess. A warning
would not do: nobody reads the terminal of a submitted job.

| It was silently wrong | Now |
|---|---|
| Corners without neighbours kept what a kernel had written there | Zeroed |
| A kernel kept old globals of its helpers, attributes, slots, keys, and arrays or lists changed in place | Shipped again; see below |
| `value \| False` was always false, and `variable += 1` did not carry round a loop | Mended |
| `read` missed `_Unsigned`, Zarr v2's fill values and NetCDF's default one | Mended |
| Fortran sections, C++ inline tables, and `-Ofast` | [Mended](native-kernels.md) |
| A changed driver scrambled its job's store before it was refused | It is refused first |
| A driver that was run again kept the old `coords` | Written again: they are labels, and mending one is a fair reason to run again |
| Masked terms counted in reductions | Left out, as NumPy does |
| Masks were dropped from uploads, messages, results and a grid's `mask` | Refused. Zero, NaN and land are all fair guesses |
| Integers wrapped in lists, messages and `map_overlap`, and rounded beyond 2^53 in a float field | Refused by value, not by type, so that small int64s still fit anywhere |
| Packed items were read into a field of integers | Refused |
| A second grid's mask was ignored, or flooded the first one's land | Refused. Partitions are the job's, so no answer suits both |
| `submit` let two files overwrite each other | Refused |

## What a kernel reads from outside

Pickling at each launch would be exact, but would ship a kernel again whenever the driver touched any attribute of its
object. So we follow the names in its code. Our first version also followed `__init__`, which names every attribute: a step
counter then shipped the kernel at every launch, and keeping a value on the object was an error.

Arrays up to 16 KiB, and containers up to 64 items, are compared at each launch. Larger arrays and lists are compared
at the 1st, 2nd, 4th, 8th... repeat of a launch, which costs next to nothing. A change that is found so may have been
missed by earlier launches, so it is an error, not a new shipment.

The cost, real, on a host of 32 cores with a load of 90 to 125. Both columns use the same native half.

| | The Python half of 6421360 | Now |
|---|---|---|
| Four-launch iterations issued a second, C kernel | 49,000-61,000 | 50,000-52,000 |
| The same, with a Python kernel that names a helper, four attributes, two arrays and a list | 47,000-58,000 | 34,000-42,000 |
| An empty NumPy task, µs of wall time, with two more runs each at a load of 12 to 14 | 9-15 | 9-15 |
| The same, µs of processor time, spinning included. The Python on that path did not change | 14-29 | 18-29 |

## Where we found nothing

Eighty random jobs with halos of depth 1 to 3, subsets, nested loops, two graphs, messages, and partitions removed and
added again all matched plain Python on a cluster. `python/tests/test_against_numpy.py` keeps the kind with grids. Resuming an
export, running a driver again and `retry` gave right fields, values and output, and refused each driver that had changed too early.

## A second hunt

After the rewrite of the Python half, a reviewer who had written none of it ran 166 new scripts in three ways: in the reference run, on a cluster, and
against a stand-in of 30 lines that calls each kernel on each tile in turn. The first 115 gave 44 silent wrong answers. The other 51 were written
after those were fixed, and gave 8 more. One more showed only on the cluster. The scripts are heavy on what kernels capture, parameters, values, `repeat` and masks. None
covers named axes, corners, messages, edits or automatic tiles.

| It was silently wrong | Now |
|---|---|
| `True`, a comparison of values, NumPy scalars, enums and fractions reached kernels as `int` or `float`. So `u[(u > 2) & flag] = 0` cleared cells 0 and 1 | They keep their types |
| A `functools.cache` arrived empty, so a cached dict that the driver had changed, or a cached random draw, was computed anew | Its entries travel with it |
| `hasattr`, `match`, `setattr(module, ...)`, a lossy `__getstate__`, and attributes of an array's subclass | Right |
| A changed constant of a Numba or JAX function gave the new value | Refused, unless the script asks for recompiling. Keeping the old value would have matched plain Python, but only until a new shape or type compiled it again |
| One kernel's `np.seterr`, environment variable or JAX switch was lost to the next | It lasts in that process. A rerun without it must give the same results, or the job fails. Refusing every change would have broken kernels that begin with `np.seterr` |
| One kernel passed data to another through an array that both reach by other names | Each array has a label. The reader is run again on what the writer left, and refused if that matters |
| The driver rewrote a file before the last launch had read it | Opening a file that a launched kernel names waits for it. Only names decide, so that a driver which is run again waits at the same places |
| Reruns appended to files four times | They write to nowhere, and stop at other lasting actions |
| `u.min()` and `(u < 3).sum()` counted the zeros of land | The kernel is tried on a tile that is all land and on one with none, and refused if land counts |
| `before = variable` changed with the variable | Refused when the variable is set. A new object from `+=` would not have covered `set` |
| `repeat` missed sets, large arrays, pandas objects, `itertools.cycle`, `map`, and sums kept with `dict.get` | Refused |

Reasonable scripts were refused too. Two kernels that shared a scratch buffer, a dataset that xarray reads on demand, and a dict with
`__getattr__` all worked in 80b0278, and work again. Values gained `**`, `//`, `%`, rounding and NumPy's functions. The new checks add 1 to 3 us to the
processor time of an empty Python task (6.3-7.3 before, 8.0-10.0 after; real, development build, very busy host).

One wrong guess: that a smaller share of time for the checks only delays them. A page check of 1 us that was once preempted ran up a debt that outlasted a short job,
and a write to a large array was missed. A check that has ever been quick is now always made.

## A third hunt

Another model wrote 160 scripts for what the second had not covered. Each of 140 states its own answer, from NumPy, SciPy or xarray, and ran in the reference run and on a cluster;
39 of them gave another with no error, and 14 still do. The other 20 fail or exit in various ways under `python`, `run`, `submit` and `wait`, and no failure was reported as a success.
Nothing was wrong in corners (one to three axes, depth 2, masks, automatic tiles), unlike tilings, messages with subsets and edits, `out` and scratch fields, or
`stencil.random` and `noise`, even after a rollback. Nearly every mistake lay where two features meet that had each been tested alone.

| It was silently wrong | Now |
|---|---|
| Two grids named their axes in different orders, or ran a coordinate in opposite directions | A grid of the same shape takes the declared order. Otherwise a launch with both is refused |
| `("longitude", "latitude")` on a grid of `("lat", "lon")`, with no coordinates; a mask by tile that was transposed | Matched by name |
| Renamed longitudes from -180 on a grid from 0 passed for staggered points | Refused |
| An output called its axes `y, x` on a grid whose first array had `x, y` | It takes the grid's names if the usual ones would clash. Always taking them would have broken scripts that read `y` back |
| `u[task.sea]` of a field with levels, in a tile where that happens to have the tile's shape, lost "land" a second time | The kernel is called on a tile with no land, to see whether the shape changes. Shapes alone cannot tell it from `u.sum(axis=-1)` |
| A subtotal counted land, in a kernel that takes `TASK` | Tried like any other, and refused if the values on land matter |
| A reduction over fields of two grids with different masks used the first one's | Refused |
| `whole[task.index]` was the whole array, in a launch with no field of a grid | Refused |
| A plain integer beyond 2^53 was rounded into a field | Refused |
| `~` of an integer value; a variable that holds a comparison, or the extreme of a field of booleans, as an argument | As in NumPy, except as listed below |
| `history.append(n)` in two steps, `table[step] = (step, n)`, `self.old = self.t`; `os.environ` changed in `repeat` | Refused |
| Each process spawned the same children from a captured `SeedSequence` or generator | Refused |
| Read-only flags and hard masks of captured arrays | Kept |
| `enumerate` or `zip` over a captured set of strings | Refused. Sending the driver's order would make a driver that is run again diverge |

Four reasonable scripts are no longer refused: a count of calls that nothing reads, one scratch array in two `partial`s, a JAX function that reads some keys of a dict whose others change, and a method of a model that holds its job and fields.
The 238 Python tests of 80b0278, apart from its fault tests, were run against the new package, and 12 fail. Four expected wrong answers about corners and masks, two expected a refusal, two use private functions,
two expected NumPy scalars to arrive as `int` and `float`, and two expected Numba to see a changed constant, which plain Python does not. The hunt also found [a slow switch between kernels](snapshots.md#changing-kernels).

## What became of the known wrong answers

The hunts ended with fourteen kinds of silent wrong answer, and each hunt had found more. They were replaced by [a contract](kernel-contract.md), under which each kind is
a bug that has been fixed, a breach that `stencil run --check` finds, or a [documented deviation](../docs/python-kernels.md#deviations-from-plain-python). The reruns and
trials in the tables above are gone.

| Kind | Now |
|---|---|
| 1. State in a captured array or cache that only the kernel reads | Refused at the task that changes it. In declared scratch, a cache of `functools` or a native library, it is a breach |
| 2. With automatic tiles, a kernel that depends on its tile only at a rare step | A breach |
| 3. Land in a subtotal | A Python subtotal must take `TASK`. Counting land all the same is a breach |
| 4. What one kernel leaves in a setting or a shared array for another | A setting ends with its task, and the array is refused. Relying on either is a breach |
| 5. A cache that a kernel filled, after the driver has changed what it was computed from | A breach |
| 6. The order of a set of strings | A breach |
| 7. Files that compiled code opens | No Python kernel is rerun, so none is written twice. Changing an input before `job.wait()` is a breach |
| 8. Settings that a package hides, or a library that the driver configures through `ctypes` | A breach; use `job.setup`. A missing working directory fails by name |
| 9. Workers had no boolean type | Fixed |
| 10. Values have 64 bits, and the minimum of no terms is infinity | A deviation |
| 11. `+=` changes a variable in place | A deviation |
| 12. `break` in a `repeat` block | Refused |
| 13. Some labelled data goes by position | A deviation |
| 14. Under declared state, an edited initial value is ignored, and some objects lose their identity | The first is a deviation, and the second a breach |

## What remains

- The watch over what kernels capture, and processes that outlived their jobs, [have been replaced](snapshots.md).
- A kernel's own assignments follow NumPy's casts. Loops, integers, corners and masks [were fixed later](numpy-answers.md).
- A wrong answer from a script that keeps the contract, or that passes the check, is a bug like any other.
