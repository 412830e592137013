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

## What remains

- The watch over what kernels capture, and processes that outlived their jobs, [have been replaced](snapshots.md).
- A kernel's own assignments follow NumPy's casts. Loops, integers, corners and masks [were fixed later](numpy-answers.md).
- Each search found more, so there are likely to be others.
