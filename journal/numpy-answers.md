# Giving NumPy's answer, whatever the tiling

Seven short scripts got a wrong answer with no error, in the reference run too: a nine-point mean, a sum under a mask, a transposed
xarray, the maximum of some timestamps, a copy between two tilings, two messages, and a double buffer in `repeat`. Most were warned of in the guide.
For each we looked for a rule under which the whole class cannot happen, and which keeps earlier scripts working.

## Corners

Nobody can tell whether a kernel reads a corner, so margins now always get them, and `star=True` is the promise not to. Under `star` corners hold NaN, not
zero, so a broken promise shows. Diagonal tiles still do not count as neighbours for messages, since `sum(inbox.values())` would have changed;
those go through a second topology, declared on first use. We did not build the two-phase exchange (rows, then columns with their ends), which sends four messages but waits for the network twice.

The price of the default, real, from `bench/python/corners.py`: 64 tiles on 3 workers of 2 cores, in turn, three times. The host had a load of 90, so these are rough.

| Five-point kernel | Microseconds a step, with corners | With `star=True` |
|---|---|---|
| C, 32 x 32 cells a tile | 419, 416, 376 | 318, 321, 392 |
| C, 256 x 256 | 3627, 2781, 2094 | 2063, 2153, 2062 |
| NumPy, 128 x 128 | 3812, 3701, 3199 | 3510, 3374, 4165 |

So corners cost about 30% in the median for C kernels here, and about 5% for NumPy; the best runs of the larger tiles are level. The Rust benchmarks
never had corners, and their graphs and digests are unchanged.

## Land

A tile that is left out reads as zero, adds no terms and cannot be fetched. So land cells in the other tiles must do the same.

| Option | Verdict |
|---|---|
| Never leave tiles out | Right, but it gives up the saving that masks exist for |
| Keep every field zero on land | Our first choice. It breaks working models: the ocean example divides by cell areas, and takes a maximum of `1 / dx` |
| **Zero land only in fields that come with halos, and drop land's terms** | Chosen. Without a halo a kernel is pointwise, so land can only affect land |

A field that is only read is not changed: the task gets a copy, and only if its land is not zero already. Zeroing in place would have made a
constant field differ from its checkpoint. The mask is stored as runs, so its size follows the coast.

A subtotal such as `u.sum()` cannot be taken apart. It is refused when none of the kernel's fields is zero on land and it was not given its task,
because it then cannot have left land out. That rule is not airtight, so Python kernels are also [tried on tiles of land](shared-mistakes.md#a-second-hunt).

## Integers

The driver cannot know what a Python kernel will return, so the type travels with the scalar, at one more byte each. Integers are summed in 128 bits.
A result beyond 64 bits keeps its nearest float and a flag: a mean still works, as it did before, but `int()` is refused. Failing the job
at the sum would have broken those means, and wrapping as NumPy does would have changed them silently.

The same search found that `count & 1` was logical, and that a field of booleans became `uint8`, so `u[mask]` picked rows 0 and 1. Both now follow Python and NumPy.

## Messages

The sender cannot know whether its reader is in a launch's subset, since workers know only their own partitions' sets. So a receiving launch always
moves messages to the reader, and a reader that does not run keeps them in its own mailbox, which checkpoints and moves already carry. Clearing every outbox
at each sending launch would have passed the first script, but lost messages when two subsets send in turn. An edit discards what is on a link that it cuts.

## Loops

A `with` block cannot be run twice, so its body is recorded once. That equals a Python loop exactly when the body leaves unchanged all that it reads.
We note what it can reach, following the names in its bytecode, and compare at the end. Names that are assigned before they are read do not count.
For the ocean example's solver that costs the driver 0.23 ms each time the loop is entered, and the workers nothing.

We wanted to carry `new, old = old, new` by exchanging contents. But after an even number of rounds Python has `old` and any other name for the
first buffer as one object, and the driver does not know the number of rounds. So it is refused, and `job.swap` is the fix. The check does not see
changes that an installed library makes to its own objects, apart from the arrays of pandas, xarray and sparse matrices.

## Named axes and tilings

The first labelled array names a grid's axes unless they were declared. Later ones are transposed by name and reordered by coordinate. Unknown names, such
as those of staggered points, are matched by coordinate or else by position. Tiles that do not line up are refused, since copying between tilings needs a new kind of exchange.

## Random numbers

Philox, keyed by seed and iteration, with the partition and a count of the iteration's streams in the counter. The count is an ordinary variable of the
client, so it needs nothing from workers, and a `repeat` loop draws what a Python loop would. A tick was the obvious counter, but ticks shift with checkpoints and patches.
NumPy has the same generator, which gives the tests an independent answer.

## Left as it is

The minimum of no terms is infinity. A NaN in a reduction fails the job.
