# Fetches go as fast as the driver takes them, and no faster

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
32 MiB. A large piece travels in slices of 8 MiB, as it does in an upload. The job commits past the fetch meanwhile, so a worker can now
leave with parts unsent, and the fetch is then ordered again.

In the simulator, a driver that is stopped during a fetch of 96 MiB leaves at most 32 MiB in the leader
(`sim/tests/sim/fetches.rs`). Without the window, all of it went there.

Real, development build, a host at load 160 to 300: four fetches of 1 GiB from four stand-in machines raised the
leader's peak memory from 28 to 88 MB. They took 5.2 to 6.0 s, and 10.6 s with the driver stopped for 5 s.
The earlier design was not measured.

## Keeping answers out of the log

A driver that is run again is fed its old answers ([restart.md](restart.md)), so each answer went through the log, and
then to three stores. Fetches became five to seven times slower than in 80b0278, which kept only small answers.

| Option | Why not |
|---|---|
| The leader writes each answer to the stores before the driver sees it | Every fetch still waits for three synced copies |
| Workers keep the fetched data, or write it as packs | It dies with a worker unless it is on three disks, and the reference run and exports would need a second kind of record |
| Keep nothing, and rewind to a checkpoint for every new driver | Without declared state the script starts from its first line, and needs every old answer |
| **The driver keeps it, and stores it in the background** | Chosen |

None of the others was built. An answer of 1 MiB or more is *withheld*: the log has its place in the record and its
digest. The driver sends its pages to the stores once it has not fetched for 250 ms, or has a fifth of its memory waiting.
No checkpoint beyond the answer is acknowledged until it is stored. So if the driver dies first, the job can still roll back to before
the fetch, and the next driver fetches it again and compares the digest.

Real, release builds in turn, three stand-in machines on one host of 24 cores at load 50 to 220 (`bench/results/transfers.jsonl`). Each cell
is the range of three runs' medians, in ms. The two series disagree, so this shows no more than that fetches are about level with 80b0278.

| | Series | 80b0278 | Through the log | Withheld |
|---|---|---|---|---|
| Fetch 12 MiB | 1 | 65-70 | | 77-100 |
| | 2 | 40-51 | 110-141 | 37-40 |
| Fetch 48 MiB | 1 | 271-289 | | 337-499 |
| | 2 | 235-337 | 718-1083 | 174-229 |
| Upload 12 MiB | 1 | 149-177 | | 287-356 |
| | 2 | 93-112 | 187-218 | 123-148 |

On a host that ran nothing else, three runs in turn of commit 8e4b38d gave these means, with medians in brackets. Large fetches are now faster than in 80b0278, and smaller ones and uploads about level.

| | 80b0278 | Now |
|---|---|---|
| Fetch 96 MiB | 639, 495, 472 (663, 488, 463) | 353, 292, 401 (368, 299, 401) |
| Fetch 12 MiB | 115, 66, 68 (83, 43, 42) | 45, 49, 59 (47, 50, 60) |
| Upload 12 MiB | 241, 117, 138 (205, 111, 127) | 177, 147, 134 (128, 142, 129) |

Two things that the first version got wrong:

- It sent pages at once, and their syncs then slowed the log's, which the next fetch waits for. Hence the 250 ms.
- A job on fewer than three machines stores nothing, so a lost driver could have cost it an answer. The simulator found that. Such a job's pages go to the controllers.

## What is left

- Uploads pass through the log, as they did in 80b0278. A replay needs them when the driver may be gone.
- A worker copies a whole tile before it picks the items that an index names.
- A fetch that is answered from the record, for a driver that is run again, is sent whole. The record is at most 64 MiB.
- A client that acknowledges what it has not read meets only the 4 GiB limit.
- A worker keeps the rest of an abandoned fetch until the next fetch, or until its seat goes.
