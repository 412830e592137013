# The client: what a driver's calls become, and how they get to the leader

All figures are from one 32-core host that was busy with other work (load average 40 to 100).

## The stream may not depend on timing

**Problem.** A driver that is run again is compared with its record, statement by statement, and the
controller finds templates by comparing bodies. Both break if the same calls can give different statements.

Three shortcuts look harmless, and were rejected on paper for that reason:

| Shortcut | What goes wrong |
|---|---|
| Cut the open block when a timer says "send now" | Block boundaries would depend on the driver's speed. Only *sending* is timed: 1 ms or 64 statements, or at once when the driver waits |
| Pass a value as a literal once the client knows it | Whether it is known depends on how far the workers are. The controller does this instead, from the log |
| Share one arg between equal literals | A step whose `dt` happens to equal another parameter gets another body, and misses its template |

So every use of a scalar takes the next arg. An iteration of four launches costs the driver 1.8 us, checked,
queued and encoded, with 40, 24,000 or 2,400,000 partitions (real, one run each; `crates/client/examples/issue_cost.rs`).

**Loop-carried scalars.** The statements have registers that can be set again, but a `Value` that changed
under its holder would be a trap. So values are snapshots, and a `Variable` gets a register only when a loop
first touches it. By then the loop has begun, so the copy that fills the register is inserted before the
outermost `Repeat`. The alternative, naming the carried values when the loop begins, needs no insertion, but
does not fit Python's `with` block.

**A value is read only after our own statements are accepted.** A driver that is run again is sent all the
recorded values at once. Handing them over at once would be faster, but a driver that had been edited would
print the old program's answers before it was told that it had strayed. It costs a round trip for each read
while catching up.

**A fetch is recorded late,** just before the next statement, and not at all before the finish. A job's
final results, usually its largest fetch, then never enter the log.

## Dial everyone, ask one

**Problem.** A request must end as accepted, refused or unknown, and a dead controller must not delay it.

1. *Try controllers in turn.* One that drops packets costs a whole timeout, and failover has two seconds.
2. *Send to all at once.* Fast, but every sending that gets no reply makes the outcome unknown. A follower
   that dies at the wrong moment spoils a clean refusal, and a submitted driver's files go out three times.
3. *Ask everyone who leads, then send.* One more round trip, and the answer can be stale on arrival anyway.
4. *Dial all at once, but send on one connection at a time,* moving on after a refusal or 300 ms of silence.

**Chosen: 4,** by reasoning; the others were not built. A paused or unreachable controller never finishes its
handshake, so it is never sent anything, and raises no doubt. Once a sending has gone unanswered, only a leader
can settle the outcome, because it logs refusals under the key too. For the same reason a caller says whether
its own key is being used for the first time or again.

A leader that is silent for 700 ms is dropped. If the same one answers again the limit doubles, since a slow
leader that is hung up on and sent the whole backlog again would never get anywhere. The first version kept the
doubled limit for the *next* leader too, which would have made a second failover twice as slow as the first.

## Should the ocean's driver read its reduction?

The guess was that reading, which keeps the driver within `--lag` steps of the workers, would cost efficiency.
At the default lag it does not. Emulated (`wait`), 59 partitions on 3 workers x 8 slots, 2 ms tasks, three runs:

| Steering | Efficiency, 200 steps | 200 steps, no balancer | 1,000 steps | Controller messages a step |
|---|---|---|---|---|
| Unread | 0.919, 0.920, 0.933 | 0.795, 0.795, 0.809 | 0.915, 0.937, 0.944 | 0.8 |
| Read, lag 4 | 0.938, 0.939, 0.950 | 0.796, 0.802, 0.818 | 0.925, 0.934, 0.938 | 3.0 |
| Read, lag 1 | 0.606, 0.716, 0.747 | | | 6.0 |

Reading even wins on the short run, and not once the balancer is off or the run is longer. The likely cause is
that a patch takes effect beyond every grant, so the first rebalancing comes sooner when few steps are granted.
Unread stays the default: it needs a quarter of the controller's messages, and a stalled leader or driver does
not stop the workers within four steps.

## A benchmark's own work

An ocean task with 8 KiB halos on a realistic tile (1,024 cells a side) would be all arithmetic, and efficiency
would measure memory. So a tile is two columns each way and 512 levels deep: a real tiled field, with real strips
and margins, in which a task touches about 64 KiB. In the reference run on one thread, halo copies included, a task
takes 15 us with 28 partitions and 26 us with 1,120, which no longer fit in cache (real). On this busy host 8 or 32
threads gave 160,000 to 170,000 tasks a second, so checking a run of 180 million tasks takes about 19 minutes (projected).

## Random programs

A digest shows a wrong input only if its task's result survives, but the promise covers discarded tasks too. So
every word that the random kernel writes is stamped with its field, partition and version, and the driver passes
the expected versions as parameters. To keep that O(1) a launch, each field may be written either everywhere or
over one fixed subset, so it has only two versions at a time. Inside loops the versions are variables, which
exercises the workers' arithmetic for free. The price: a word that was never written has no stamp, so a halo that
wrongly arrives as zeros is caught only by the answers.

The first 2,774 programs on real clusters of four shapes all matched the reference, as did 171 more while workers
were killed 9 times and the leader was killed 10 times and paused 3 times.
