# Tables of blocks under guards

## The problem

A loop or a branch makes a table of all that it reaches, two or more times. With 2,000 objects that took 43 ms,
against 0.7 ms at 2c8e4fa (`blocks-change-only-temporaries.md`).

## Options

| Option | Outcome |
|---|---|
| Reuse a table while all its guards hold | Not built: a clock that advances between steps would defeat it |
| Give a large container one row, with a digest | Not built: it hides what is shared with other variables, and a refusal could not name the place |
| Describe again only the rows whose guards are broken, or that have none | Chosen. The result equals a new table, which a generated test checks |

Only lists, dictionaries, tuples and plain instances have guards. Arrays, sets, functions and the rest are described
each time. If an object is added, removed or newly shared, the table is made anew. A job keeps its 16 latest tables
of 128 rows or more, and so keeps their objects alive.

## The cost

This is the CPU time of the driver's thread for a block of two launches, in ms: the median of five batches of 10, and
their range. It is a reference run, which now also runs the launches as the block ends, so the first row is not
comparable with 2c8e4fa's. The load average was about 500 on 32 cores. Two attributes change between blocks.

| The block reaches | `with`, 2c8e4fa | `with`, no guards | `with` | `for`, no guards | `for` |
|---|---|---|---|---|---|
| 2 objects | 0.36 (0.25 to 6.3) | 2.2 (1.8 to 29) | 2.6 (2.4 to 29) | 4.0 (3.4 to 4.7) | 4.2 (3.7 to 4.4) |
| 2,000 | 0.39 (0.35 to 0.63) | 80 (58 to 82) | 4.0 (3.8 to 8.3) | 113 (90 to 131) | 6.3 (5.8 to 6.5) |
| 2,000, and one more before each block | 0.47 (0.44 to 0.67) | 63 (51 to 71) | 68 (59 to 71) | 86 (82 to 115) | 60 (49 to 76) |

The last row gains nothing. It needs rows whose numbers do not follow the order of the walk.

## An attempt to break the rule

Thirty-two kinds of state were advanced in a loop of each form, and compared with plain Python: counters in classes,
arrays, pandas, xarray and SciPy, queues, files, generators of chance, and iterators. Twenty-six were refused. Six
were silently wrong, all compiled iterators that cannot be pickled. Only those of `itertools` had their own memory
compared. Now all such iterators do, which refuses `array.flat`, `np.ndenumerate`, a memory view's iterator and
`struct.iter_unpack`. `np.nditer` and `re.finditer` keep their place in other memory, and so does
`itertools.product`. To assume that an iterator shows its position was the mistake. Own memory is now trusted only for the types in
`_lints/positions.py`, and a block that reaches any other that cannot be pickled is refused. Binary pipes were refused too at first,
but a test's block reached one that it never read, through a module's loader. Their position is a raw descriptor's, and beyond the boundary.

## A branch still may not fill a cache

Suppose that a branch first reads a cached `area`, and the script then changes `size`. In plain Python, the next
read gives the old area if the branch ran, and the new one if it did not. The driver does not know which happened.
So keeping the entry is wrong in one case, and removing it in the other. Filling the cache before the block, or
declaring it as scratch, says which is meant.

## Trials of terms

A trial now points the host's two output descriptors at `/dev/null`, which mutes compiled code. Text that a Fortran
runtime holds in its own buffer is not covered; nodes turn that buffer off.

The serial run of `--check` still makes no trials (`terms-on-square-tiles.md`). A script that asserted its total
therefore "failed by itself", with no remedy. If a script with a mask fails, the check now makes the lasting run too,
and shows its refusal of the terms.

## Tiles of earlier exports

An export of 2c8e4fa with automatic tiles, cut at a restart point, had 1 by 3 tiles and resumed on 2 by 2 on four
machines. It now keeps them on any cluster. Its version shows only in the hashes of its Python kernels, so an export
that lists none is still tiled anew.
