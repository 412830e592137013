# What a steady loop costs the controllers

**Problem.** Every grant of eight blocks was committed by itself, and a commit costs three controllers 2-3 ms of CPU. At 2,600 steps a
second the log took a whole core from the tasks. The target is 2% of a core.

**Options.**

1. *Grants sized by time.* Not built. Messages for each iteration would then grow as iterations get slower, so ten times the
   partitions would raise them. That is promised not to happen, and `cli/tests/jobs/templates.rs` checks it.
2. *Commits 200 ms apart, in a horizon that is 200 ms longer* (commit 85eed73). Four simulator tests failed, rightly: every patch and
   checkpoint of a quick job took effect twice as late.
3. *Commits up to 100 ms apart, within the old horizon.* **Chosen.** Workers keep at least 100 ms of work, three grants, and four trips
   through the log. Nothing is postponed while a patch, a live move or a checkpoint's position is uncommitted, or once the driver
   says that it waits for a value. A job whose horizon is three grants, such as the ocean, postpones only its last commits.

A worker with over 256 orders in hand also lets its reports share a packet, and a driver that is far ahead sends 1,024 statements at a time.

**Figures.** Real, on a very busy host, one run each; the CPU time of all three controllers. Option 2 took the advection at 1,000-1,600
steps a second from 0.66 of a core to 0.10. Figures for option 3 are in [real-kernels.md](real-kernels.md).
**The target is missed.** An idle job already costs 3.5% on that host and 10% on another, mostly in the log's heartbeats.
Each statement also costs each controller about 3 us, so no fixed share can hold at every rate until the log can say "this block, N times".
A driver that is slower than its workers still pays for a commit at every step.

## A driver's read still takes two trips through the log

Commit 84abaf9 made it one. The leader told a waiting driver the value at once, and held the commit back to share a write with the
driver's next statements. No statement could be logged ahead of a value that it used, and the simulator's seeds kept every promise.

**It was removed** (commit 90285e5) before it was timed on a quiet host. Suppose that a kernel is not deterministic, and that the leader,
a worker and the driver all die before that write, as when one machine hosts them. The next driver is then told another value, and nothing
notices. We promise that a value never changes, whatever the kernel does.

So a value must be logged before it is told, and the trip to save is the *first*: grant a block while its statement is still on its way
to the log. That keeps the promise, but gives up the first invariant of the architecture. A new leader could find workers ahead of its log,
and would have to roll back unless the driver sent the same statements again. It has not been built.
