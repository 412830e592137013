# Partitions stop while they move, because live moves lost on separate machines

**Decision.** Every move stops its partition, and all the moves of one plan are made in one patch. Three mechanisms were removed: live
moves, the swap of a slow worker for a spare, and bands that shared a tile among cores. Commit 46e52b2 holds their code, tests and
benchmarks. Spares still replace lost workers, and automatic tile counts and computing edges first remain.

## Why they were removed

All three had been chosen from models, emulation and spinning kernels. These figures are **real**, from commit 46e52b2 on separate machines.

| Live moves | On | Off |
|---|---|---|
| Ocean benchmark on 56 machines, 16 MiB partitions, fixed tiles, calm seed: goodput | 0.521 | 0.553 |
| The same with automatic tiles | 0.513 | 0.627 |
| The same with automatic tiles, another seed | 0.487 | 0.552 |
| Time to correct a first placement that is 89-122% uneven | 13-34 s | 2-3 s |
| A memory-bound C kernel with land on 16 machines: ms a step | 36, 45, 43, 36 | 35, 28 |

- **Live moves lost in all three pairs.** We had minimised the stall of one move, but the job pays for every second in which it stays
  unbalanced, and waves made that time about ten times as long.
- **They failed outright for a 3-D model.** A shadow was dropped once its waiting inputs passed a fifth of its size. With halos of 40 levels,
  nine shadows of nine were dropped, and each partition was then sent again, stopped.
- **The swap made a job slower.** On 16 machines at full size, a step took 177 ms with a spare and 163 without. It made two swaps, of 32
  and 69 s, and the second brought back the machine that the first had removed. In another run it replaced one of the two fastest machines
  by one of the two slowest, because it looked only at stolen CPU time.
- **Bands helped in one benchmark, where finer tiles did as well** (1.6 ms a stage against 1.7). They ran on copies of their rows, and
  gave the engine three more kinds of task.

The rest of this entry is the design as it was built, and what was measured then. The files that it names are in commit 46e52b2.

## The first attempt

**Problem.** A partition stood still while its bytes crossed the network, so its neighbours and soon the whole job did too. On 24 separate
machines with 119 MiB partitions, the balancer's first patch stalled the job for 18 s. In a model of noisy machines, swapping a slow one
for a spare gained about five points of goodput if nothing stopped, and lost two if partitions did.

### Options

Only the last was built. The others failed on paper.

| Option | Why not |
|---|---|
| Copy dirty pages until few are left, as virtual machines do | A model rewrites all of its state in every step, so it never converges |
| Switch first, and fetch pages on demand | The first task touches every page, which is the same stall |
| Send the same stopping move in small patches | The stalls add up to the same time |
| Put the copy on the destination's tape, and have neighbours send halos to both | Every neighbour needs a patch. The lagging copy holds back its worker's reports, and so the job |
| **The source forwards each task's inputs to a shadow that is on no tape** | Chosen. Only the two ends know of it |

A partition uses about 0.4 of a core, so a shadow with a core of its own gains 0.6 s on it in each second.

### Decisions

**The switch is an ordinary patch.** The orders of a wave only prepare it, so the log, failover and rollback needed almost nothing new.
Workers tell a new leader again that they have caught up. A rollback makes the remaining moves at once, since every partition is read
from the checkpoint anyway. A move that was accepted is therefore not lost.

**No answer depends on a shadow.** A stopping move was right even for a kernel that is not deterministic, and a replay would not be. So the
source hashes each field at the patch, and keeps the partition until the destination has found the same hashes. Any other outcome, such as
a failed task, a shadow that does not catch up or a backlog of over a fifth of the partition's size, ends in the old move. That would also hide a
bug in the forwarding, so the simulator fails a seed in which a shadow differs.

**Waves bound memory and imbalance.** Shadows of all that a large patch moves would add 40% to a worker's memory and load. A worker
holds shadows for what it gains in the end, and for a tenth of its partitions more. One that is to lose partitions takes none until it
has shed most of them. Choosing a wave costs time in proportion to the moves that are left, whatever the size of the job.

**One snapshot at a time.** It shares the partition's buffers, so a field is copied when it is next written, into the buffer that
checkpoints already keep for that. Its pieces travel on the halo link, under the checkpoints' delay-based throttle. A second connection
would keep a lost packet from holding up halos, but needs another listener, and was not tried.

**Shadows run first.** On idle cores alone they would never catch up on a busy worker. They cannot starve it, since they have only the
work that the job has already done.

**Effects.** A shadow sends no halos and adds to no reduction. Python's prints are discarded, and output is not written. A native
kernel's own prints and files cannot be held back, so they are repeated, as they already are by audits.

**Quarantine stops partitions as before.** Each wave waits for the job to work through its grants, which a stalling machine makes slow.

**Swapping goes by stolen time only.** It is measured, whereas a machine's speed is inferred, and a steadily slower machine is served as
well by less work. An episode is expected to last as long again as it has, so it must have outlasted the time that the swap takes. The
thresholds are in `MoveTuning`. The 6 s come from the model and the 15 points are a guess. The swap has run only in the simulator.

### Measurements

**Real** processes on one quiet host, with an **emulated** link of 150 MB/s for all traffic. Three workers of two cores hold five
partitions of 119 MiB each, and save no checkpoints. Old and new took turns. `bench/live_moves/compare.py`, `bench/results/live-moves.jsonl`, both in commit 46e52b2.

| Seconds of job time lost | Two busy workers exchange a partition | A worker is drained to a spare |
|---|---|---|
| Spinning, commit 80b0278 | 1.69, 1.74, 1.69 | 4.19, 4.22, 4.20 |
| Spinning, live | 0.85, **0.93**, 0.87 | 1.04, **1.11**, 0.79 |
| Memory-bound, stopping | 1.39, 1.45, 1.65 | 4.11, 4.09, 4.07 |
| Memory-bound, live | 1.02, 0.28, **1.30** | **4.36**; two jobs ended before the drain did |

- **A drain loses a quarter of what it did,** and takes 10 s instead of 5.5. We guess that the remaining 0.2 s for each partition is the
  snapshot's copy into fresh memory and the two hashes. They were not timed apart.
- **An exchange loses half.** These workers have no idle core, so the shadow's work comes out of the job's. The two requests also
  follow each other, which leaves six partitions on one worker meanwhile. A worker of eight cores should lose less, which was not measured.
- **For the memory-bound kernel, the drain shows no gain.** Its pace wandered from 32 to 55 ms with nothing moving, and the one complete
  drain took 23 s, so that figure is uncertain by about as much as it is large. The shadow also shares one host's memory bandwidth with the
  whole job. "Stopping" there is this code with `STENCIL_LIVE_MOVES=off`, since the old Python package could not turn its balancer off.
- The memory-bound job's answer was the same in all four runs that were complete. The spinning jobs were ended early, so theirs were not compared.
- With the memory-bound kernel, a worker with 595 MiB of state peaked at 708 MiB, against 662 to 679. With checkpoints on, we project
  2.08 times the state plus a tenth for shadows. Their backlogs add at most 0.02, which reaches the limit of 2.2. They could be
  half of a partition in these runs, and were cut to a fifth for that reason.

**Our wrong guesses.** We expected the stall to fall by a factor of eight. And a task that was stuck on a shadow would have hung the job, since only
partitions on the tape were reported as running; a spare also had no history by which to judge it.

**Not done.** The balancer prices a move as if it stopped, until a patch has shown it otherwise, so it makes fewer than it could afford.
