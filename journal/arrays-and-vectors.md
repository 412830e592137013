# Arrays in launches, and reductions to vectors

Ports of real models needed two things. Routines take small arrays, such as the thickness of each level. And diagnostics need a sum for each level or band of latitude,
which took a launch for each, or a fetch of the whole field.

## A vector is many scalars

| Option | Verdict |
|---|---|
| A new kind of value, with its own encoding in the log, the record, restart points and exports | Not built. Every part that handles values would have had a second case |
| **Consecutive parameters, and consecutive reductions** | Chosen. The controller, the reduction tree, replay and checkpoints did not change. Only a kernel's signature knows of the grouping |

The price is an exact accumulator of about 600 bytes for each bin in each task, so a reduction has at most 10,000 bins.

## Bins, not axes

The first design named the axes to keep, as NumPy's `sum(axis=)` does. But on a tripolar grid a band of latitude is not a row, and basins and classes of density are no axes at all.
So a kernel gives the bin of each term, as to `np.bincount`. An axis is the special case `np.arange(levels)`, and land is dropped from terms and bins alike.

## Constant arrays belong in the template

A block's arguments go to every worker each time that it runs. With 75 levels in each of four launches, that is 3 KB a worker a step, or 180 MB/s from the leader of 1,200 workers at 50 steps a second.
So the client puts an array's items in the block's body, which is sent once, unless that argument of that kernel has already been given eight other arrays.
Fingerprints hash an item in the same way in either place, so a driver that is run again may decide differently.

The leader's bytes for each step, real, with 4,096 tiles on four workers, four launches and one sum:

| | Bytes |
|---|---|
| No arrays | 76 |
| A constant array of 75 items in each launch | 76 |
| An array that changes at every launch, which is what every array would cost without this | 12,080 |
| A constant array, and 180 bins in the sum | 2,194. Only the root of the tree reports them |

We also considered putting constants in the kernel's declaration. That would have made a native kernel's fingerprint depend on what its driver had launched before.
