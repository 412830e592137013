# The tail of a save in pieces

**The problem.** With [sick machines emptied](where-the-time-goes.md#after-leaving-sick-machines), the 13 saves of three real runs took 20 to 38 s. For most of each, the machines sent a mean of 205 to 300 MB/s. That rate then fell away for 4 to 16 s.
At the full rate they would have been about a fifth shorter, which is 6% of the job. The last to finish were the fullest workers, which sent up to 10.4 GB at 400 MB/s, and sick ones that still had work.

**The model** is `crates/checkpoint/tests/checkpoint/links.rs`. It runs the real routers over links that transfers share fairly. A machine has one rate for both directions: 520 to 760 MB/s if it is sound, and 100 to 330 if it is sick.
That gives the real runs' mean rate, and about their tail. The figures are **projected**: a save's time over the bound that the mean rate sets, as the mean of ten draws.

| Change | 11 sick machines emptied | 6 emptied | 7 at work | None sick |
|---|---|---|---|---|
| None | 1.28 | 1.20 | 1.38 | 1.11 |
| A leeway of no pieces, or of five | 1.33, 1.28 | 1.27, 1.22 | 1.34, 1.38 | 1.15, 1.12 |
| Three transfers in a lane, or twelve | 1.42, 1.33 | 1.31, 1.27 | 1.41, 1.44 | 1.23, 1.15 |
| Two transfers to each store, or three | 1.35, 1.39 | 1.25, 1.30 | 1.45, 1.47 | 1.16, 1.17 |
| A second one only for a worker that is far behind | 1.32 | 1.23 | 1.41 | 1.15 |
| Late after 1.3 times the typical time, not 2 | 1.30 | 1.22 | 1.33 | 1.15 |
| Late after the typical time, for the last pieces | 1.28 | 1.18 | 1.39 | 1.11 |
| A store counts arriving bytes in its backlog | 1.28 | 1.23 | 1.35 | 1.15 |
| It counts them only when asked to pass a piece on | 1.26 | 1.21 | 1.36 | 1.12 |
| A store takes four pieces at once at most | 1.24 | 1.20 | 1.40 | 1.16 |
| The best mixture of those | 1.24 | 1.19 | 1.37 | 1.13 |
| A linear program that knows every rate | 1.00 | 1.00 | 1.00 | 1.00 |

**Nothing was changed,** since no variant gains more than 3% in the case that matters.

**Wrong guess.** We blamed the ring, since a worker has only six peers and several may be sick. But the linear program has the same six peers, and reaches the bound. It shifts copies along the whole ring, away from crowded stretches.
Routers that compare their backlogs with their neighbours' do that too slowly. The next design to try has the leader give each worker shares for its peers, from the rates of the previous save.
