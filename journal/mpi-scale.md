# Workers learn where ranks are from the worker of rank 0

## The problem

A job could have 1,024 ranks, and the first user has 9,600 cores. A worker knows only where its partitions' neighbours are, so the driver had declared every two ranks to be neighbours.
At 9,600 ranks, the controllers would have had to keep 46 million edges.

## Options

| Option | Verdict |
|---|---|
| A sparser graph in which any two workers still hold neighbours | None exists, since any two ranks may be alone on their workers |
| The controllers send every worker all addresses and owners | It would add to every patch of every job, or need a new kind of job. Not built |
| A star around rank 0, whose task sends the list of owners as an ordinary frame | Built first, and it failed with three workers. We had assumed that a worker knows all addresses of its job, but it knows only its neighbours' |
| The same star, but the engine sends owners and addresses, once in each epoch | Chosen. The engine then also reports a broken link to such a worker, and dials it again |

An export from before this change keeps its complete graph, which holds the star. One from 82057b98 was resumed on five workers, with its old program, and gave the reference's files.

The shared memory has a ring for every two ranks, but only those that are used take memory. Its layout is unchanged, and the reserved addresses grew from 1 to 9 TiB, which is enough for 16,384 ranks.

## Measurements

Each rank exchanged a word with four others and joined an `MPI_Allreduce` in each step. Five workers shared four CPUs of a busy host, so the times say little. Every step's sum was compared with NumPy's. These are single runs.

| Ranks | What happened | Memory of all processes | Whole run |
|---|---|---|---|
| 4,096 | It saved 1.72 GiB, a worker was killed, and all ranks were restored in about 20 s. All 88 sums were right | 6.0 GB, and 10.8 GB during the save | 102 s |
| 9,600 | All 10 sums were right. It was not saved | 14.6 GB | 109 s |

A save of 9,600 ranks would not have fitted in the 20 GB that we had, and nothing larger was run. Making inboxes only when needed shrank three copies of the checkpoint from 5,699 to 5,292 MB. We had hoped for 40%.

Nothing is known of 1,200 workers. Each rank's report goes to every worker, so all workers are linked to each other, and each standstill costs ranks times workers in reports. A worker also starts its ranks one by one, at about 300 a second on these four CPUs.

## `MPI_Iallreduce`

Each rank sends its value to every rank, because a rank that is blocked elsewhere would forward nothing. The commit "Finish large nonblocking reductions at one root" has all send to one rank,
which combines the values at a standstill, in the same order. These are milliseconds for one call and its wait, under `--reference` on four CPUs, in single runs.

| Ranks | To every rank | Through one root | `MPI_Allreduce` |
|---|---|---|---|
| 33 | 0.22 | 0.33 | 0.14 |
| 64 | 1.2 | 1.6 | 0.49 |
| 256 | 53 | 11 | 7.1 |
| 1,024 | 481 | 54 | 37 |

So the root is better above about 64 ranks. It passed the tests, but **is not in the product**, which had no room for its 33 lines. To bring it back, revert "Leave out the reduction at one root, for lack of room".
Until then the call is unusable with thousands of ranks: each rank touches a page for every other, which at 4,096 ranks makes 69 GB.
