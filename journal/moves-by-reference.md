# A move reads saved fields from stores

## The problem

The main job should leave its sickest machines once a minute, and those have the slowest links. To send 2.4 GB at 60 to 150 MB/s would stop the whole job for 16 to 40 s.
But the job has just paused for a save, so every one of those bytes is also on two other machines.

## The design

- **The old owner decides what is true.** A partition records the checkpoint that each field was last given to, and any step that could write the field clears that.
  A field is taken from a pack only if the pack's checkpoint is the one that the old owner names. So no answer depends on the leader's advice, on the log, or on a pause.
- **The reading comes before the ordinary move,** and the old owner frees nothing until it has heard what was read. If the reading fails, everything is sent as before. So packs need no protection from deletion.
- **The leader only says where packs are.** It chooses holders over the whole patch: the reader's own store, and then the one with the fewest reads so far. A machine that sheds partitions is passed over, since it is probably slow.
- **The patch is logged just before the acknowledgement,** in the same turn. The job is still paused then, so no block can come between. If the leader dies between the two entries, the patch is an ordinary one.
- **A read that lags is raced.** Once all of a worker's reads bring under half of what its link has brought on average, each is also asked of the next holder. Restores use the same code.

The rule holds for any patch, so a drain or a user's move also takes a model's constant fields from stores.

## Options

Only the chosen ones were built. The others were weighed on paper.

| Option | Verdict |
|---|---|
| Log the patch inside the acknowledgement | It changes a stored type, and gains only the case of a leader that dies within that turn. That case is safe anyway |
| Have the state machine say which fields are unchanged | A wrong mark would be a wrong answer, and blocks that follow the patch have already changed the marks when the grants are sent |
| Compare hashes of the fields | The sickest machine would have to read 2.4 GB while all wait |
| Make saved fields wait for credit, as sent bytes do | A worker that both gains and sheds could read nothing until its own partitions had been read, so a chain of moves would run one link at a time |
| **Read them with no credit** | Chosen. A field that leaves or arrives unchanged is held once, and a job with checkpoints may hold each twice |
| One encoding for packs and moves | Halos and timings would have to become fields. It seemed to add more code than it would delete |
| Judge each read by its own rate | It needs a floor for the rate, and on a slow network any floor has every read made twice |
| Send a piece to its next owner during the save | Not built. See the last section |

## Measurements

These are **emulated**: 16 stand-in machines on a host with a load of 100 to 200, in a debug build, with tiles of 3.8 MB. All the rows are from one run, in which the balancer chose the patches. Its digest was the reference's.
Times are from the grant to the last report. Those of stopping moves include the blocks that were granted before the patch. A paused save took 8.6 to 11 s.

| Patch | Tiles | Seconds | From the own store | From other stores | From old owners |
|---|---|---|---|---|---|
| At a pause, among sound machines | 56 | 1.85 | 27 MB | 193 MB | 8 kB |
| The same tiles sent back, between saves | 56 | 1.82 | | | 213 MB |
| At a pause, among sound machines | 54 | 1.52 | 46 MB | 160 MB | 8 kB |
| Off three sick machines, between saves | 35 | 8.22 | | | 133 MB |

**Among sound machines, reading from stores gains nothing,** since the fullest receiver's link sets the time either way. It took 11 tiles in each of the first three rows.
The gain is that a sender's link no longer matters. In the last row no receiver took more than nine tiles, so we expect 1.5 s in place of 8.2. That run had no such patch at a pause, so this is inferred.
Racing read 3% more bytes in the first row, and none in the third. Its gain was not measured by itself.

**Wrong guess.** We had expected such a move to cost almost nothing. It costs the largest gain of any worker over its link: about 3 s for six tiles of 119 MiB at 245 MB/s, beside a save of 20 to 27 s.

**Checks.** The simulator moves a saved field, and one that is rewritten around saves, with rotten copies, and with the loss of either owner, a holder or the leader at several stages, also at a pause.
In 1,000 random seeds with faults, 154 of 10,545 moves read stores. Most of their partitions are below the least size for that, which is one piece of a move.

## What is left

- **Only 12 to 22% of the bytes were on the new owner's own disk.** Links are full during a save, so reading ahead would only move those 3 s into it. They go only if the next owner is one of the piece's holders.
  That needs either a balancer that prefers holders, which are six of the machines, or new sets of three. Neither was tried. Real saves turned out to have idle tails, so new owners now [read ahead](reading-ahead.md).
- **A reading is whole or nothing.** If one pack has no sound copy, that worker's partitions all come from their old owners.
- **If every holder is slow, the old owner is not asked.** On a fast network with slow disks, a move of constant fields may therefore be slower than before. That was not measured.
- **Advice is sent once.** A rank that is away at that moment, as during a change of leader, gets everything from the old owners.
