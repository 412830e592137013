# Idle cores that stay awake can stall the whole machine

**Problem.** On separate machines the ocean spent 30% of its core time waiting for halos, and ran at half speed while it saved. No placement and no order of tasks had helped.
[An earlier trial](giving-way.md) had found that idle cores should stay awake, and had noted in passing that a machine whose eight CPUs were all busy lost 2-4% to its host.
We suspected that a save, which gives the host much more to do, made that worse.

**Method.** One job ran on while every worker changed its rules every 0.6 s, by the wall clock and in a shuffled order. Workers counted their tasks and their stolen time ten times a second.
This resolves 1% on calm machines, for 7 to 20 core-hours a trial, where whole runs in turn resolve about 10%. All figures are **real**, from shared virtual machines of 8 cores,
with 10 to 18 turns for each rule. The trials' digests were not checked. Their code is in the commit "Try choosing between rest and staying awake by the stolen time of each" and the two before it.

## On calm hosts, resting wins

Milliseconds a step, and in brackets the percentage of time stolen. The ideal is 20. Saves ran back to back, with 330 MB a machine in 4 s. Compare within a column.

| Idle cores | 12 workers | While saving | 16 workers | While saving |
|---|---|---|---|---|
| All stay awake, as before | 28.9 (2.5) | 44.5 (4.9) | 27.8 (2.1) | 50.8 (4.3) |
| ...and look at the network without holding its lock | 28.1 | | 27.5 | 48.8 |
| ...and also have `SCHED_IDLE`, so that other threads displace them first | 28.0 | 38.5 | 27.4 | 46.5 |
| All stay awake, and the system paces the save's packets | | 43.7 | | |
| One core rests | 26.7 (1.4) | | | |
| All rest | | 34.5 (0.9) | 25.3 (0.4) | |
| **Each worker chooses** | | | 25.8 (0.6) | 39.1 (1.1) |
| ...with `SCHED_IDLE` | | | 25.6 | 38.3 |
| ...and with paced packets too | | | | 37.7 |

In the 12-worker save, the row with `SCHED_IDLE` also gave it to tasks with slack. In the 16-worker trial, the last four rows also looked at the network without the lock.

We take it that a host caps each machine at eight CPUs' worth of time, and counts its own work for that machine's packets and disk against the cap. Spinning uses up the allowance, and the whole machine is then stopped for some milliseconds.
We cannot see the hosts, so that is an inference from the stolen time.

## On crowded hosts, it loses

On another 20 machines, resting made a step 37.5 ms where staying awake gave 34.0, with a standard error of about 1 ms. Leaving one to four cores asleep, or keeping one to three awake, fell between those or within their noise.
The stolen time of single machines shows why:

| Machine | Stolen while awake, % | While resting |
|---|---|---|
| Five typical calm ones | 1.1-1.9 | 0.0-0.1 |
| Four on crowded hosts | 1.4, 4.9, 5.7, 7.4 | 7.9, 11.8, 9.2, 15.4 |

So the right rule differs between machines of one job, and changes as neighbours come and go. Our earlier trial had met crowded hosts, and we took its result for a law.

## The choice

Each worker measures stolen time under both ways, and keeps to the cheaper ([`rest.rs`](../crates/worker/src/runtime/pin/rest.rs)). With nothing stolen it stays awake, so real hardware behaves as before.
A resting core still waits for 100 µs, which covers the gaps between short tasks. Choosing costs about 2% against always resting on calm hosts, for its tries of the other way.
It minimises stolen time, not the step. So a job with gaps of a few hundred microseconds may rest on a capped host and lose more in waking than it gains; we have not measured one.

The lock-free look, `SCHED_IDLE` and pacing each gained about 1% once cores could rest, which is within the noise, so none was kept. `SCHED_IDLE` would also need a privilege to leave it again.

## What this cannot cure

On those 20 machines five or six lost 5-35% of their time, for 10 to 60 s at a time. The step followed the worst of them, half a second at a time:

| Stolen from the worst machine, % | Under 8 | 8-12 | 12-18 | 18-25 | 25-35 | More |
|---|---|---|---|---|---|---|
| Milliseconds a step | 29.4 | 31.5 | 33.3 | 37.1 | 43.0 | 48.1 |

That machine was idle for 40% of the time, so it was not short of capacity. Its stalls are longer than any slack between two stages. By a regression, a point of steal cost 0.3-0.4 ms on a machine with costly tiles, and 0.15-0.3 on one with cheap tiles.
Giving the costly tiles to the calmest machines might gain a few percent, but a job's first half second predicts its stolen time poorly (a correlation of 0.6 to 0.9), so we did not build it.
Among 56 machines some host is always crowded, and that is the main reason why the headline stays below its aim.

The earlier suspicion that saves had become dearer than in 80b0278 was wrong. Counted in steps lost, a save on 56 workers cost 2.2 s then and 2.3 s before this change. Only the two accounts differed.

## Afterwards

With this and [the new first patch](placing-by-measurement.md), the headline on 56 machines gave 1.14, 0.99 and 1.16 times the goodput of 80b0278 ([every run](earlier-results.md#the-scoreboard-of-c625f4f)).
Those runs cannot say how much is due to which. A save there still cost 2 to 3 s, against 1.4 s on the calm machines above, so resting did nothing for saves at that size.
