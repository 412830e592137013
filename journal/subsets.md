# A launch over a subset costs what it touches

## The problem

A launch with a halo over 4 of 4,096 tiles took 4 to 15 ms. Every partition exchanged its halos, because a sender could not know whether its
neighbour was in the subset. And every partition walked past every step of [the tape](tape.md), which alone would exceed the target of 0.2 ms.

## The options

These were compared on paper, and only the chosen ones were built.

| Which halos move | Verdict |
|---|---|
| Those that a write over a subset has changed | The stale links depend on all earlier blocks, so templates could not name them, and a worker that joins would have to be told |
| Readers ask for them | It adds a round trip to each exchange |
| A subset is a topology of its own | It needs the least code, but a partition would hold one set of halos for every subset that it is in |
| **An exchange names its readers** | Chosen. A partition still holds one set for each channel, since a reader always gets all its halos |

| How a sender knows its readers | Verdict |
|---|---|
| Every worker is sent every subset | A subset would cost its size times the number of workers |
| **A partition's routes say which sets hold it and its neighbours** | Chosen. Declaring a subset patches only its members and their neighbours |

A link takes part if either end is a member. Data flows towards members, and an empty halo flows the other way as the credit, so no sender runs away.
Halos that are current for every partition are current for any subset. Subsets do not serve each other, even if one contains the other.

Each step on the tape has an *audience*: everybody, nobody, or the partitions in or beside a subset. The step waits only for those, and only those are woken.
A partition with nothing to do has no place on the tape, and is put at the next step that concerns it. Patches, checkpoints and fetches concern everybody.

One trap: the marks at which a worker reports now have no audience, so a patch could have been reported before its arriving partitions had come. The worker
would then have dropped their data as stale. Every patch is therefore followed by one mark that everybody must pass.

## What it gained

Real, from `bench/python/subsets.py`, on eight CPUs of a busy host. The figures are microseconds a launch, from single runs, and each was checked against NumPy.

| Tiles | 1 x 8 cores, before | After | 4 x 2 cores, before | After |
|---|---|---|---|---|
| 4,096 | 15,174 | 46 | 4,444 | 65 |
| 16,384 | | 60 | | 67 |

## What is left

A launch that receives messages still involves every partition, since [a reader outside the subset keeps its messages](numpy-answers.md#messages).
The links of a subset's exchange are picked out at each use, so its tasks, unlike others, make a few small allocations.
A reduction over a subset goes through every worker's place in the tree, though not through their partitions.
