# Fetches go no faster than the driver takes them

## The problem

Workers sent a whole fetched field to the leader at once, and the leader queued it for the driver. The
only bound was the 4 GiB at which a connection is cut. So one large fetch to a slow or stopped driver could
exhaust the leader's memory, and a larger one could never finish. We found this by reading the code.

## The options

| Option | Why not |
|---|---|
| Stop reading from the workers while the driver's queue is long | Their reports share that connection, so commits and checkpoints would stop too |
| Let the driver read from the workers | A driver would need a route to every worker, and workers would have to admit clients |
| Give each worker a fixed credit | The bound grows with the workers, and one partition can be any size |
| **Workers offer, and the leader pulls** | Chosen. It costs each fetch one more round trip to the workers, all at once |

None of the others was built.

## How it works

A worker keeps the buffers as a checkpoint does, and offers the size of its next part, about 1 MiB. The
leader pulls parts while those on their way, and those that the driver has yet to acknowledge, come to at most
32 MiB. A partition that is larger travels alone. The job commits past the fetch meanwhile, so a worker can now
leave with parts unsent, and the fetch is then ordered again.

In the simulator, a driver that is stopped during a fetch of 96 MiB leaves at most 32 MiB in the leader
(`sim/tests/sim/fetches.rs`). Without the window, all of it went there.

Real, development build, a host at load 160 to 300: four fetches of 1 GiB from four stand-in machines raised the
leader's peak memory from 28 to 88 MB. They took 5.2 to 6.0 s, and 10.6 s with the driver stopped for 5 s.
The earlier design was not measured.

## What is left

- A fetch that is answered from the record, for a driver that is run again, is sent whole. The record is at most 64 MiB.
- A client that acknowledges what it has not read meets only the 4 GiB limit.
- A worker keeps the rest of an abandoned fetch until the next fetch, or until its seat goes.
