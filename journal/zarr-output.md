# Output that is compact, and shows only whole, committed records

**The problem.** Zarr has no transactions, and reads a missing chunk as fill without a word. Workers die with
writes half done, replays write again, and a replaced driver may only have been paused. Besides, tiles differ by
a cell, so their edges drift away from any regular grid of chunks.

The first design had each tile write its own bytes in place, in uncompressed chunks of about a tile. That gave a
file for each tile, field and record, and we kept two Zarr writers of our own, in Python and in Rust.

**The design.**

1. One launch sends each tile's part of a *shard* to that shard's *writer*, which is one of the tiles it overlaps.
   A shard is one file of up to about 64 MiB, whose shape follows from the array alone.
2. The next copies the parts to a staging field, and hands that to a background thread. It compresses whole
   shards into the job's workspace, where readers do not look.
3. The next record's launch returns only once those are synced, writing them from the staging field if need be.
   The staging field is in checkpoints, so this works after any rollback or move.
4. Once that launch is committed, the driver renames the files into place and lengthens the time axis. Readers
   take every length from the root's consolidated metadata, which is replaced by one rename.

So a record appeared one `write` late, [until the driver looked for its files](showing-the-last-record.md). It is held a second time. Writing inside the launch would cost neither, but
would put a sync on the critical path. A mean is a sum in one more field, so checkpoints and exports carry it.

**Who gathers a shard?** None of the others was built or timed.

| Option | Why not |
|---|---|
| An order that nodes carry out from packs, as for exports | Every record would need a checkpoint of its own, on three disks. Means, levels and casts would be written again in Rust, and the reference run has no nodes |
| The driver fetches and writes | All output would pass through one process, and be stored as its answers |
| Tiles stage files on the shared disk, and one merges them | The files for each tile remain, if briefly, and every byte is written twice |
| **Messages to a writer** | Chosen. The engine needs only a topology whose links placement ignores |

So output and exports stay two mechanisms. They share `crates/zarr`, a thin layer over `zarrs`, which writes all
metadata and encodes all chunks. It has zstd but not Blosc, which would bring C++ into the wheel, so there is no
byte shuffle. Exports stay uncompressed, since a resumed job reads parts of chunks in place.

Four records of a smooth field of 360 x 720 x 10 doubles with land, on 12 x 20 tiles, took 838 files and 76 MiB in the first design.
They now take 10 files and 55 MiB, or 27 MiB in single precision (reference run, by `du`).

**Has this shard been written?** Any core takes any task, so the process that wrote it cannot remember. Each
writer has a note on the shared disk instead, written after the sync. Losing a note costs only a rewrite.

**Is this record whole?** The driver first moved whatever a listing of the workspace showed. An independent reading showed that a
stale listing would then publish a record with holes. A record's stamp now names its shards.

**An old driver** could rename shorter metadata over longer. A lock would let a paused driver stall its successor.
Instead each driver drafts in a folder of its own, and the next removes that folder, so the old rename fails.

**Whose store is this?** It was known by a path, a place in the script and a job's id, and each of those [misled](bugs/saved-1-moved-output.md).
Now a manifest in its root has its id and its arrays, and says [how many of its records are each job's](bugs/saved-16-runs-share-an-output.md).
Workers' files and notes are named by [their driver's tenure](bugs/saved-15-paused-writer.md). That replaced the first two mends below.

**Three things that the first version got wrong.**

- The store was tied to the job's id, which changes when a job resumes from an export. A driver that is
  catching up now takes the identity that the store has.
- A retried job may differ after its last commit, but the notes said that its uncommitted record was written. A
  driver that takes over now clears the notes. The test for it fails without that line.
- A store never shrank. So a job that was resumed from an export, and ended sooner than the job that made the export,
  left that job's later records after its own. A job that finishes now sets the length to what it wrote. Doing so
  at take-over would hide records from readers in the usual case, in which they are only written again.

**What is left.** A new driver with declared state shows no record until the workers reach its predecessor's newest restart point,
which may be as far as that one had run ahead. Output has been tested only on a local file system.
