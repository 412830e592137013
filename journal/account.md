# An account by phase and by machine

## The problem

On 32 and 250 shared machines the main job's goodput was 0.116 and 0.018, and it took probes outside the product to see why: a few sick machines held up all the others.
The ledger of core-time has one figure for each use, and none for a machine or a save. After a run with a machine three times slower, nothing named it.
An independent tester (a model) also saw the dashboard blame "Network" for 47% on the loopback, and `stencil why` blame a worker that only waited.

## What is measured, and where

None of the rejected options below was built, so they have no numbers.

| Question | Chosen | Rejected |
|---|---|---|
| What do the cores do? | The worker's backstop thread looks every 25 ms, so tasks pay nothing | Task time in reports is exact, but no report comes during a pause for a save or a hang, which are the times that matter |
| For whom do they wait? | The partition that is furthest behind. That look visits every partition under the engine's lock, so it gets 1/500 of the time | Timing each halo, which would put a clock on the hot path |
| How does it travel? | In the worker's answer to its node's ping, and then in place of the node's next heartbeat. No message is added | A message from each worker, whose count would grow with workers |
| When has a machine finished a save? | At its node's last report of a stored pack | The sender's finish, which workers do not report. A slow sender shows as the machine that caused the most waiting |
| Where is it kept? | In the leader, by the second, for ten minutes; totals and phases for longer | In the log. A new leader therefore starts afresh, and says so |

## Whom to blame

- *Whoever is waited for* blames the root of the reduction tree, and every machine between a slow one and a far one.
- *Waits caused less waits suffered* cancels along a chain, but still blames the root, for which 31 machines wait while it waits for one.
- *Whoever is busiest* needs no graph, but misses a machine behind a slow link, which waits as much as any.
- **Chosen: blame flows along the waits.** A machine passes it on as far as it waits as much as the one that blames it. Where all wait alike, it gathers around the machine that the others wait for.
  The tests in `crates/controller/src/leader/observe/account/tests.rs` have each of these shapes. The slow link has been tried only there, and not on real processes.

## Results

`bench/sickest.py`, with four machines on four CPUs of a host whose load was 74 to 96, seeds 11 to 20:

| One machine is three times slower | It came first | Its share of the waiting caused |
|---|---|---|
| The ocean, with longer tasks | 10 of 10 | 0.94 to 1.00 |
| An MPI ring, with longer sleeps | 10 of 10 | 1.00 |
| The ocean, with two busy programs on its CPU | 10 of 10 | 0.88 to 1.00 |

The cost, on a quiet host of 32 cores, in turn with the commit before. Each pair gave equal digests.

| | Before | With the account |
|---|---|---|
| Goodput of `bench ocean --machines 5 --cores 5 --grid 14x10 --steps 700 --no-balance`, seeds 500 to 504 | 0.7942, 0.8163, 0.5799, 0.6779, 0.7161 | 0.7956, 0.8161, 0.5811, 0.6768, 0.7157 |
| The leader's CPU in those runs, s | 0.99, 0.90, 1.32, 1.04, 1.00 | 0.97, 0.93, 1.15, 1.06, 1.00 |
| Efficiency of `bench ring --machines 7 --cores 4 --grid 28x20 --steps 3000 --task-us 100 --no-balance` | 0.880, 0.887, 0.875, 0.901, 0.887 | 0.866, 0.888, 0.890, 0.884, 0.897 |

The ocean's worst pair lost 0.16%. The ring's means are 0.886 and 0.885, but its pairs differ by up to 2% either way, so it cannot show a cost of 0.5%.
On the busy host, a worker's two threads that do this work went from 2.4 to 2.8 ms of CPU a second to 3.5 to 3.8.
The leader's share was not measured with many machines. Each second it makes 32 passes over at most 17 waits of each.

## Wrong guesses

- Idle time counted as *sending* whenever a save was in flight. A save beside the job then hid the slow machine, since only waiting is traced. It now counts only when nothing is granted.
- A second counted towards the steps if work was granted when it ended. Samples come 0.4 s late, so with saves of 0.9 s the steps showed 27% of sending.
- The last machine of a save was explained by its own figures alone, such as that it computed more than the median. It had usually just waited for a slow sender, so the reason now names the machine that caused the most waiting too.
- A flag in the request for a status snapshot changed the layout of the stored log, since requests are logged. Every snapshot but the first now has the account.
- The account was to replace the ledger. It cannot: the ledger's task time is exact, is logged, and tells replays apart.

## The ledger's `network`

That share is whatever the ledger cannot explain, so it was misnamed. The dashboard and the benchmarks now call it waiting, and the account says for whom. It never blames a link unless that is full.
The key in JSON and the label in Prometheus keep their name, since programs read them.
