# Late halos were waiting for CPUs, not for the network

**Problem.** On eight machines the ocean ran at 0.57-0.70, and we had put that down to a network that
takes 1.5-3 ms. A probe said otherwise: half a round trip is 0.65-1.2 ms, for 1 KB or 32 KB, idle or not.
A trace showed where the rest went. Along the job's critical path, a stage was 4.0 ms of a hot task
and 2.7 ms of waiting for a halo. Between hot tasks the median halo took 1.0 ms, but one in ten took
over 3.7, mostly while the receiver had an idle core. With many such links, some halo is late at
nearly every stage. So the tail sets the pace, and 4 ms is also the kernel's tick.

**How it was measured.** These machines' speed wanders by ten points in a minute, so whole runs cannot be
compared. One job ran on while every worker changed a setting every two seconds, by the wall clock; a
figure is the efficiency over all of a setting's turns, 4 to 8 of them. All are **real**, on 8 machines of
8 cores with no state. Compare only within a column. The settings are in commit 43f6295. These trials were not checked
against the reference; every published run of the result was.

## The threads that carry packets could not get a CPU

By `/proc/*/schedstat`, the kernel threads that take packets in and out ran for 40 ms of each second,
and *waited to run* for 265-375 ms. They are tied to one CPU, where they stood behind one of our tasks.
Our cores were at nice 10, but that had little effect: Linux shares CPUs between sessions first, and it lets a running
thread finish its slice.

| Cores | Those threads' wait, ms/s | Ocean | Ring |
|---|---|---|---|
| Nice 10, as before | 265-374 | 0.608 | 0.877 |
| The session at nice 19 | 251-308 | no change | |
| A slice of 100 µs | 209-320 | 0.627 | 0.864 |
| **Both** | 81-201 | 0.648 | 0.896 |
| Both, with `SCHED_IDLE` | | 0.662 | 0.892 |
| The session, with a slice of 100 ms | 134-221 | 0.654 | 0.894 |
| Both, not pinned | 73-145, but the cores' own wait doubled | | |

The last three with figures cannot be told apart. We took the one that asks for least.

**What it costs elsewhere.** A pinned core that gives way to everything is starved by any busy program. With one
such program on one machine, in single short runs, the ring gave 0.60 before and **0.47** after. So a warden looks
at the cores 25 times a second, while the worker has a job. One that wants its CPU and gets under a fifth of it is let onto the others,
and the session's priority is restored, for a time that doubles while the trouble lasts. That gives **0.85**.

An independent reading found what the warden could not see. While a worker reads a checkpoint its cores want no CPU, so none looks
starved, yet the thread that reads is in the same session. With a busy program on its one CPU, restoring 256 MiB took
27, 28 and 47 s, against 4.6-6.6 s unpinned (real, development build, a host at load 130). Now the session is low only while
some core has had its share in the last 0.4 s, and the same took 3.6-4.2 s.

## Idle CPUs were slow to wake

A virtual CPU that halts may have to queue for a real one. Stolen time was highest when the job was idlest.

| Idle cores that stay awake | Ocean | Ring |
|---|---|---|
| As before: while nothing else wants the CPU | 0.575 | 0.906 |
| One | 0.586 | 0.903 |
| Three | 0.635 | |
| All | **0.673** | 0.883 |
| None | | **0.909** |

The two jobs want opposite things. When all eight CPUs are busy, each machine loses a steady 2-4% to its host, in
stalls of several milliseconds; we suppose that the host's work for packets counts against the same allowance. The
ring has no use for a quick wake, so it only pays that. What differs is *slack*, which the worker already knows. So
cores stay awake while a tight partition has run lately, and sleep at once after a task with a millisecond of slack.
Both apply only to pinned cores.

## Then packets

With shorter tails, halos can wait longer for company. These are on top of the above, and of
[one connection for both directions](halo-transport.md).

| | Ocean | Ring |
|---|---|---|
| Halos wait for a third of their slack | 0.706 | 0.916 |
| Two thirds, unless the partition is tight | 0.711 | 0.924 |
| ...and cores with slack sleep at once | | 0.927, 0.934 |

In other batches, 60% of the slack for tight partitions too cost the ocean two points, and no waiting at all cost it 2.5.

## At 56 workers

The ring fell to 0.63, and the ocean to 0.52 ([every run](earlier-results.md#the-main-job-on-separate-machines)). During the
ring, a dozen machines lost 12-36% of their CPU at times; during the ocean, whose cores mostly stayed awake, few did. We guessed at a
vicious circle: a worker that waits for a slow one sleeps, loses its place on the host, and becomes the next slow one. So in commit d442c6d a core
stays awake whenever it was idle for over a ninth of the last half second. That covers the tight partitions too, and needs no shared state.

| Ring on 56, in the order run | Awake for tight partitions | Awake with time to spare | Tight | Time to spare |
|---|---|---|---|---|
| Goodput | 0.627 | 0.633 | 0.515 | 0.477 |
| Steal on the worst machine | 20% | 17% | 30% | 27% |

**The guess was wrong, or not the whole story.** With every CPU awake, some machines still lost 25-35% for a minute at a time. Their hosts
were simply busy, and the quiet ocean had been a quiet moment. On five calm machines, in turn, the ring with no state gave 0.922, 0.903 and 0.900
with the wider rule, and 0.941, 0.934 and 0.925 with the first. So **we went back to the first**. (`bench/results/machines-5-baseline.jsonl` in commit 46e52b2. The two
builds differed in a few other commits, none meant to touch a busy core.)

## What failed, and wrong guesses

- We believed that niceness had dealt with the system's threads, and that spinning idle cores did not
  help ([latency.md](latency.md)). Both came from comparing whole runs, and spinning was tried while it
  still blocked those threads.
- Running tight and border partitions first whatever their age changed nothing: 0.661 against 0.668. The
  hot ones are the oldest anyway.
- The round-trip probe showed no difference between priorities, and nearly ended this search. It too ran in
  the wrong session.

## What is left

A stage of the ocean is still about 7 ms: 4.2 of a hot task and the latest of several halos. No order of tasks or
placement can mend that, since a hot region wider than a worker must be cut somewhere. Only the job can, by
computing its edges first and its interior in a second launch, which runs while the halos travel. The engine needs
nothing new for that. `stencil bench ocean --interior 80` does it, to the same digest, and gave **0.85** where the plain
ocean gave 0.65. That is a different job, so we never report it as the ocean's figure.

On 56 workers the same split gave 0.66 against 0.54. Two more things showed there, and neither is built, since trying one takes
several minutes of 56 machines:

- **The balancer relieves a slow machine of load, but not of tight partitions.** In a trace, the critical path ran for over half
  its length through two hot partitions that had stayed on a machine losing a quarter of its CPU. Workers could report stolen time, and such a
  machine be given only partitions with slack, or be emptied while the job has cores to spare.
- **Its far trades leave a worker with up to 14 peers,** and each is one more chance of a late halo. A more compact placement would lose on a
  fast network ([long-partitions.md](long-partitions.md)), so the choice would have to follow measured latency.
