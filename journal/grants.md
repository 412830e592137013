# How many blocks go in a grant

## The problem

One message and one reply for each worker in each iteration leaves no headroom at 1,200 workers and
50 iterations a second. So a grant covers several blocks. But whatever is granted cannot be taken
back, and a patch or a checkpoint takes effect only behind it.

## The choice

- **Size is a count, not a time.** Ten times the partitions makes an iteration slower. Grants of a
  fixed duration would then hold fewer iterations, and traffic per iteration would grow with tasks.
  With a count, 3,000 iterations of the ring on 3 workers cost 0.753 messages and 153.4 bytes each
  at both 24 and 240 partitions (real).
- **The count rises with workers:** one block for every 50, from 8 to 64. It falls only when a grant
  would take over 2 s, or a twelfth of the most work that may be lost.
- **Time decides only how many grants are outstanding:** three, 200 ms of work, or four trips
  through the log, whichever is most. An attempt starts with grants of 1, 2 and 4 blocks, and the
  horizon at most doubles at each commit.
- **A partial grant goes out only if less than a full one is outstanding,** so a driver that waits
  for a value never waits for a grant to fill. If nothing is outstanding, what is ready is split in
  two. Otherwise a driver that reads a few iterations behind would fall into step with one grant,
  and workers would idle for every trip through the log. That is reasoned, not measured.
- **Commits of quick grants are [spaced by time](quiet-control.md),** within the same horizon.
- **The watermark is a count for each batch** of the members that still owe it. A report touches
  only its own batches, and a patch only its own members.

## Measurements

`stencil bench control`: three real controllers, TLS on loopback, emulated workers, 1,200 nodes
sending heartbeats. The host had 32 cores and was overloaded (load 65 to 140; 200 for the first two
runs), so the rates are floors and vary widely. Cores are the leader's threads, without the one that
writes its log to disk (under 2% in a profile). The two sizes at 1,200 were run alternately.

| Workers | Blocks a grant | Iterations/s | Cores | Messages an iteration |
|---|---|---|---|---|
| 1,200 | 8 (`252f107`), first run | 520 | 0.78 | 301 |
| 12,000 | 64 (`252f107`), first run | 122 | 0.83 | 372 |
| 1,200 | 8 (`252f107`) | 929, 1,302, 1,098 | 1.08, 1.21, 1.09 | 300 |
| 1,200 | 24 | 1,813, 2,080, 1,758 | 1.15, 1.20, 1.04 | 100 |
| 12,000 | 64 | 81, 30, 103 | 0.58, 0.40, 0.59 | 360 to 457 |
| 1,200, held to 58 a second | 24 | 58, 58, 58 | 0.23, 0.27, 0.21 | 160 |

The first guess was one block for every 150 workers. It reached 500 a second, but with most of a
core. The profile was flat (31% kernel, 26% allocation and copying), so fewer messages was the only
large lever. The price is that at 1,200 workers and 20 ms a step, a patch takes effect 1.4 s later
rather than 0.5 s. The job does not pause for it.

The run at 30 a second missed the target of 50. It used 0.4 of a core while the host's load doubled,
so it was probably starved; that needs checking on a quiet host.

## After a failover

At 1,200 workers commits stopped for up to 5 s after each failover, which we first took for workers being slow to reconnect. But the job took no
longer, and the gap came several commits *after* the new leader's first. Workers run on through an outage, so their reports reach it in a burst. It
took two commits 0.2 s apart for the job's pace, and let out grants of 24 blocks in place of 8. Nothing stalled, but progress, patches and
checkpoints all wait behind a grant. Now an inherited horizon may shrink but not grow, for the 11 commits that it takes the burst to leave the samples.
Freezing it would have been simpler, but wrong for a job that slows down just then.
At first a job that began with an upload was doubted too, since that commit logs a horizon before any block is timed.

Emulated, in turn on a quiet host, two failovers a run (`bench/results/failover-1200.jsonl`):

| | Longest gap between later commits, s | The whole job, s |
|---|---|---|
| Before (50fe8c2) | 5.4, 3.8, 3.8 | 55.7, 53.7, 53.6 |
| After (c6beba0) | 1.7, 1.7, 1.7, which is one grant | 54.7, 54.2, 54.7 |

The job is no faster, and in two pairs of three it was 1-2% slower. Smaller grants mean more messages, on a host that all these processes share.

## What is left

- Bytes hardly fall with larger grants, since each block's arguments go to every worker. They are
  also cloned and encoded again for each one, which could be done once.
- The cost at 58 iterations a second is far above a proportional share, presumably for heartbeats.
  12,000 *machines* would need slower ones, or relays.
- A driver that reads a value in every iteration pays two trips through the log for each: 6.9 ms
  on the same busy host (real). Loops that run on the workers avoid that.
- If thousands of quick blocks are followed by slow ones, up to 4,096 of the slow ones are granted
  before that shows, and the next checkpoint waits behind them. A job with a cap on lost work [gets fewer](bugs/leader-15-capped-job-slows-down.md).

## Later: a pause is no block's time

The pace was measured across a pause for a save, so the blocks after one seemed to take seconds. The next pause is ordered when the granted blocks would fill the cap, and so it came at once.
In the simulator, a job with a cap of 2 s and saves of 24 s then ran two iterations between saves, in place of 29. The first commit after a pause is now timed by the progress since that save.
