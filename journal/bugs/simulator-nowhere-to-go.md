# A job with nowhere to go misses the bound

Report: *rest of simulator seeds*. It is open, and cannot be fixed in general. No fix was tried for the cases in which one might help.

**How it shows.** A job's only machine stutters, or all its machines have a slow network. It goes at their pace, and commits nothing new for over a minute.
Seeds 51981434, 74992710 and 72916187 found it. All three now take another course and pass, which shows nothing.

**Why no fix is general.** Promise 9 allows 60 s beside computing, and each of these needs more wherever its partitions are.

- Two jobs have two workers, of which one runs for a tenth of the time. An iteration of either job is one task of 100 s. On the bad worker it is paused for 900 s. A task cannot be moved once it has begun, so to take turns on the sound worker is to wait for 100 s.
  One job must miss the bound, and to rescue either makes it the other.
- A job fits only on two machines, between which a message takes 240 ms. An iteration has 300 rounds, each of which needs the other machine's halo from the round before. That is 72 s of waiting in any order that gives the right answer.

**Not tried.** Each of these would help some jobs, and is a new policy that can harm a sound one.

| Idea | The harm |
|---|---|
| Take a worker from a job that has several | That job slows, and may no longer fit, for a fault that is not its own. It does not help where each job has one |
| Gather a job that fits on one worker, if every network is slow | Grants cannot be recalled, so it needs a rollback to be in time. A slow link is promised to cost none, and on two machines that undoes all the work |
| Judge round trips against the quickest machine, so that a slow majority is seen | A leader whose own machine is the slow one sees just the same, and would leave out all the sound ones. Workers would have to time their own links |

**Test.** `leader/only_available_machine_stutters` and `leader/every_network_is_slow`, among the known issues.
