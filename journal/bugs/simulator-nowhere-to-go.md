# A job with nowhere to go misses the bound

Report: *rest of simulator seeds*. It is open, and cannot be fixed in general.

**How it shows.** A job's only machine stutters, or all its machines have a slow network. It goes at their pace, and commits nothing new for over a minute.
Seeds 51981434, 74992710 and 72916187 found it. All three now take another course and pass, which shows nothing.

**Why no fix is general.** Promise 9 allows 60 s beside computing, and each of these needs more wherever its partitions are.

- Two jobs have two workers, of which one runs for a tenth of the time. An iteration of either job is one task of 100 s. On the bad worker it is paused for 900 s. A task cannot be moved once it has begun, so to take turns on the sound worker is to wait for 100 s.
  One job must miss the bound, and to rescue either makes it the other.
- A job fits only on two machines, between which a message takes 240 ms. An iteration has 300 rounds, each of which needs the other machine's halo from the round before. That is 72 s of waiting in any order that gives the right answer.

**Tried.** Three policies were coded and run in the simulator. Each helped some jobs and broke a promise to others, so none was kept.

| Policy | What it mended | What it harmed |
|---|---|---|
| Take a worker from a job that has several, for one whose machines all lose half their time | A stall of 235 s was gone | The other job, which had no fault, committed 210 iterations in place of 397. So it did where the first job had kept the bound anyway. It does not help where each job has one worker |
| Gather a replay on one machine, once it has waited for 20 s while the typical round trip is 100 ms or more | A stall of 110 s was gone, though the next iteration came after 526 s in place of 375 s | Grants cannot be recalled, so it takes a rollback. A delay of 35 s, which had cost none and kept the bound, put the next iteration off from 46 s to 526 s |
| Judge round trips against the quickest machine, and let any number go | With three of five machines slow, a replay took 30 s in place of 747 s | Where the controllers and one idle machine were 100 ms from the rest, it left out two or three sound machines, and the job was up to 8% slower. The leader sees the same round trips in both cases |

A loss of speed alone would not rule a fix out. The first and the last each pass the simulator's tests and 500 seeds from 108,400,000, and neither was seen to make a job miss the bound. But each breaks another line of promise 9.

- To take a worker has a machine evicted although its job is then slower. A job on two of six machines, which ran for two fifths of the time, had kept the bound with no rollback. It now rolled back, and committed 17 iterations in place of 21, while the other job committed 443 in place of 596.
  Where all machines stuttered alike, one job lost a worker, and the other gained nothing.
- To judge by the quickest leaves out machines that do not keep their job waiting, and more than the third that may be quarantined. It was the leader that was far away, and the job committed 142 iterations in place of 155.

**Tried, where most machines stutter.** What a typical machine loses is held against none, so the job stays on them. A machine's workers measure their own pauses, so those were counted whole if any machine was steady.
That was run on 132 scenarios, of which 38 missed the bound.

| Policy | What it mended | What it harmed |
|---|---|---|
| Evict no more than a third, as now | 3 | Four now missed the bound, with stalls of up to 315 s. The job stayed on the others that stuttered |
| Evict any number | 21 | It evicted machines although the job was then slower: 243 iterations in place of 343 |
| Evict any number, but only if the job is faster without all that are about as bad | 18 | None of these newly missed the bound. But if the pauses come with the job's load, a machine is steady only while it is idle. Of 18 such jobs, which had all kept the bound with no rollback, six went from machine to machine with three to eight rollbacks, and three stalled for over 300 s |

So none was kept. Until the job has moved, a steady machine that is idle looks the same whether or not it will stutter under load.
[An earlier attempt](leader-18-stutter-brings-a-machine-back.md) only brought back a machine that was out. It cut one such stall from 977 s to 654 s, and made others miss the bound.

Having workers time their own links would tell a far leader from slow machines. That was not tried: it needs new messages, and helps neither job for which no fix is general.

**A later seed.** In 111007566 the only machine has a delay of 157 ms. After 10 s a second worker becomes free, and the job starts again to use it, which is thought quicker than sending partitions.
It then commits nothing new for 69 s, as it does on 907e83f. Not starting again on a slow network might avoid that. It was found too late to try.

**Test.** `leader/new_start_on_a_slow_network`, `leader/only_available_machine_stutters`, `leader/most_machines_stutter`, `leader/every_network_is_slow` and `leader/links_between_workers_are_slow`, among the known issues. The three seeds are in `the_seeds_that_once_stalled_*`.

**Later.** Slow links between workers, and the new start, have been mended since: see [the waits](../waits.md).
