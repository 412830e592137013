# Output that shows only whole, committed records

**The problem.** Zarr has no transactions, and reads a missing chunk as fill without a word. Workers die with
writes half done, replays write again, and a replaced driver may only have been paused.

**The design** needs nothing from the engine. None of the alternatives below was built or timed.

1. One launch copies each tile to a staging field, and hands it to a background thread.
2. The next launch returns only once that tile is synced, writing it from the staging field if need be. The
   staging field is in checkpoints, so this works after any rollback or move.
3. Once that launch is committed, the driver lengthens the time axis. Readers take every length from the root's
   consolidated metadata, which is replaced by one rename.

So a record appears one `write` late, and output fields are held twice. Writing inside the launch would cost
neither, but would put a sync on every tile's critical path.

**Has this tile been written?** The first plan kept that in the process that wrote it. But any core takes any
task, so the next launch would mostly run elsewhere, and write everything twice. Each tile has a note on the
shared disk instead, written after the sync. Losing a note costs only a rewrite.

**Uneven tiles, regular chunks.** Tiles differ by a cell, so their edges drift away from any regular grid. Chunks
of the common divisor can be one cell wide, and gathering chunks needs more than a halo. But a record is
invisible until it is whole, so its writes need not be atomic, only repeatable. Chunks are uncompressed, and each
tile writes its own bytes in place, with the fill for any land in the chunks that it touches. That gives up
compression. It has been tested only on a local file system.

**An old driver** could rename shorter metadata over longer. A lock would let a paused driver stall its successor.
Instead each driver drafts in a folder of its own, and the next removes that folder, so the old rename fails.

**Three things that the first version got wrong.**

- The store was tied to the job's id, which changes when a job resumes from an export. A driver that is
  catching up now takes the identity that the store has.
- A retried job may differ after its last commit, but the notes said that its uncommitted record was written. A
  driver that takes over now clears the notes. The test for it fails without that line.
- A store never shrank. So a job that was resumed from an export, and ended sooner than the job that made the export,
  left that job's later records after its own. A job that finishes now sets the length to what it wrote. Doing so
  at take-over would hide records from readers in the usual case, in which they are only written again.
