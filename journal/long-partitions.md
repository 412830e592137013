# An even load is not enough: spread the long partitions

**Problem.** Ocean on 56 workers (emulated, busy host) was balanced to within 1.3%, yet cores were busy only
0.83 of the time. We had assumed that an iteration takes as long as its busiest worker. But the balancer had
left workers in hot regions with ten partitions of twice the mean cost. Such a task fills 80% of a stage and
needs its neighbours' last halos, so it has almost no time to wait for a core, and ten of them on eight cores must.

**Options,** in a task-by-task model (`crates/placement/tests/placement/dataflow.rs`; the knobs are in commit
ca7e0b9). A partition is *long* if it takes over 0.6 of an iteration. **Projected** share of time that cores are busy:

| Long partitions a worker | Order within a step | 56 workers | 300 workers | 300, with 1 ms of latency | Moved, of 300's |
|---|---|---|---|---|---|
| Any number | Border first | 0.895 | 0.811 | 0.839 | 10% |
| Any number | Costliest first | 0.891 | 0.873 | 0.814 | 10% |
| At most 6 | Border first | 0.957 | 0.895 | 0.870 | 13% |
| **At most 6** | **Costliest first** | **0.957** | **0.956** | 0.869 | 13% |
| At most 5, long from 0.5 | Costliest first | 0.963 | 0.953 | 0.891 | 27% |

**Choice.** Both: the balancer gives a worker long partitions for at most three quarters of its cores, and the
worker runs those that cost 1.25 times its typical one first. The coarse class keeps noise from overriding
"border first" when tasks are equal. Live, cores were then busy 0.92 to 0.95 of the time, for 204 moves in place of 138.

**What failed.** With one fixed threshold, the real ocean had too many long partitions to spread, so the rule
switched itself off and nothing changed. It now takes the lowest threshold that leaves them rare enough.

**Still open.** With 1 ms between workers nothing tried gets past about 0.90: a 4 ms task and its halo fill the 5 ms
stage. And one live run in three settled at an efficiency of 0.852 and stayed there, while the same seed gave 0.922 when
it was run again to trace it. The cause is not known. Crowding that the first patch missed would fit, since
only uneven load, not idle cores, makes the balancer look again.
