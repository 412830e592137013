# A balancer that doubts what it measures

This describes the balancer of commit 80b0278, whose code and tests are in that commit. [Another](measured-balancer.md) has replaced it.

**Problem.** On separate virtual machines (**real**) the first balancer did harm. Each packet there costs about 150 µs of
CPU, and machines lose 10 to 40% of theirs in spells of 5 to 60 s. On an even ring it patched every ten seconds,
chasing spells and checkpoints, and frayed the tiles for good. With 20 workers a machine (**emulated** tasks) it ran away:
scattered partitions sent more packets, which made tasks take longer, which it read as more imbalance. Steps went
from 28 to 80 ms, and efficiency was 0.352, against 0.707 with the balancer off.

## What it does now

| Trouble | Answer | In `balance/` |
|---|---|---|
| Slow spells | If all of a worker's or machine's partitions get dearer and those across its border do not, that is the machine. It is measured as if it were well for 65 to 180 s, unless it is 1.9 times slower | `spells.rs`, `episodes.rs` |
| Checkpoints | Readings that overlap one are dropped, unless the imbalance is gross or there has been no calm for 30 s | `mod.rs` |
| A patch that does harm | It is judged by the real time of an iteration. If that stays 4% longer, the patch is undone, and none is made for 20 s, then 80, 320 and so on | `trial.rs` |
| A patch that does little, or a job that waits for the network | The next must promise more, and the imbalance must have lasted longer | `record.rs` |
| Fraying | Trades pay for cut links and peers: four times more between machines, and more between costly partitions. Borders are tidied afterwards, and moves back are preferred | `borders.rs` |
| Drift | When changes follow on from those before them, the patch is aimed ahead | `drift.rs` |

## On the model

**Projected**, over 200 s with 16 MiB partitions. *Shared* machines have spells a tenth of the time, checkpoints that slow
them unevenly, and 0.3% of a worker's time for each cut link. "Before" is the parent of commit 65e0be1.
(`WORKERS=8,56 SECONDS_RUN=200 CASES=ring+shared,drift cargo test -p stencil-placement study -- --ignored --nocapture`)

| Case | Workers | Goodput: off | Before | Now | Patches | Cut links | Peers a worker |
|---|---|---|---|---|---|---|---|
| Even ring, shared | 8 | 0.800 | 0.822 | 0.800 | 34 → 0 | 1.78x → 1.00x | 5.2 → 2.5 |
| | 56 | 0.663 | 0.648 | 0.663 | 35 → 0 | 2.13x → 1.00x | 13.9 → 2.9 |
| Still hot spots | 56 | 0.486 | 0.972 | 0.966 | 1 → 1 | 1.39x → 1.39x | 9.3 → 6.7 |
| The same, shared | 8 | 0.678 | 0.841 | 0.765 | 37 → 3 | 1.60x → 1.48x | 4.5 → 3.5 |
| | 56 | 0.429 | 0.689 | 0.617 | 31 → 4 | 1.60x → 1.51x | 12.7 → 6.9 |
| Fast drift | 8 | 0.700 | 0.920 | 0.918 | 52 → 48 | 1.83x → 1.55x | 5.5 → 3.2 |
| | 56 | 0.473 | 0.830 | 0.837 | 63 → 47 | 2.14x → 1.88x | 18.6 → 9.2 |

**The trade-off.** In this model, where lost CPU is all that a spell does, following spells *pays*: with `SLOWING_GRAVE`
at 1.2 the mean of nine shared cases was 0.769, against 0.711 for waiting them out. We wait anyway. The model lacks what
hurt on real machines, where packets lengthen tasks and latency binds before the cores do. It also has no case for
waiting half as long: following only the tail of a spell was worse than either (0.772 on the ring of 8). The two have
not been compared on real machines.

## On separate machines

**Real,** in the runs on 8 to 56 workers (`machines-56.jsonl` in 46e52b2). It no longer runs away. It evened out each ocean
with one patch, at iteration 39, added a second in one short run of seven, and made four patches in all in a run of 24 minutes. On rings of 56 it made one to three in a minute, to relieve
machines that were losing 20-35% of their CPU, and undid one of them. So it does not always know a spell when it sees one, probably because stolen time comes
in stalls that hit some tasks and not others. Whether those patches paid is not known: the machines changed faster than we could compare.

## What failed

- **Prices cannot beat latency.** Task by task, with 1.5 to 3 ms between workers, the mean of seven sizes of ocean stayed between
  0.726 and 0.733 for every set of prices tried. A hot region that is wider than one worker must be cut between two
  hot partitions somewhere, and the worst link sets the pace. Prices buy fewer packets, and no more.
- **A step at the border is not enough to name a spell.** The front of a drifting hot spot has one too, and fast drift fell
  from 0.870 to 0.796. Nearly every partition must show the rise. Two machines that shared a border also hid each other.
- **One second's proof of harm was too little.** In a live run whose host took CPU away, the only two patches were the
  first correction and, by every sign, its undoing, and the job ran at 0.69. The proof now grows with the gain promised,
  and if undoing does not help, the bar is lifted.
- **Always sending partitions home first** restored a ring exactly, but added a sixth to the moves under drift. It is kept for when a
  slow machine has recovered, or when it is nearly all that is needed.

**Left undone.** The prices are fixed, not measured. A spell during the very first survey of an uneven job is taken for cost until
a later survey shows otherwise. A new leader or a rollback forgets the record.
