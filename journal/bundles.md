# Bundles of fields

## The problem

A pack was one field of one shard. So files, syncs, messages and the leader's work all grew with fields times machines. Syncs ran one after another, and a write kept up to 32 files open, so a node could run out of files under a limit that it had accepted.
With 40 fields on 1,200 emulated machines, a save cost the leader 6.7 to 7.2 s of CPU, with turns of 1.0 to 1.2 s. The last commit with such packs is 7f902fae.

## The options

| Option | Verdict |
|---|---|
| One pack for all fields, always written | Not built. Constant fields would be sent at every save |
| One pack for all fields, of which a later checkpoint may inherit a part | Not built. One constant field would keep a whole old checkpoint on the disks, which have room for two |
| Bundle only small fields, up to a piece | Used for fields that are seldom written. By itself it would scatter a tile's fields over many holders, and a move wants them together |
| **Bundle the fields that were written about equally often, and inherit a bundle whole or not at all** | Chosen |

The manifest counts the orders that write each field. Counts between the same two powers of four are one history, so uploaded constants part from the prognostic fields at the first save. If a bundle is only partly out of date, its other fields
are written once more. Their count is then zero, which sets them apart. That costs at most a piece for a field that is seldom written, and one extra write of a field whose writing has stopped.

A bundle goes by the id of its first field, so the names of packs, the inventory and the messages are unchanged. The index of a pack gained the field, as version 2. Packs of one field are still version 1.
An earlier release would delete a pack of version 2 as corrupt, so the store's marker rose too, and that release refuses the folder.

A store now takes one write for each 32 files that it may open, and one session for each 12. A write keeps at most four packs open. A node asks for 24 files a worker, since each worker holds one session throughout a save.

## On real processes

Four machines saved 32 MiB to disks whose syncs take 50 ms. That took 1.1 to 1.2 s as two fields, and 1.2 to 1.5 s as 200, in three saves each.
Nodes with four workers, 40 fields and a limit of 384 files had at most 87 open, and no save failed.

## The leader

These are from `stencil bench scale --fields 40 --every 15 save,save`, in a release build on a crowded host.

| 1,200 machines | The leader's CPU for a save, s | Its longest turn, ms |
|---|---|---|
| A pack for each field, in an earlier rig | 6.7 to 7.2 | 980 to 1,180 |
| Bundles alone, in a debug build; one run | 1.6, 1.5 | 170, 108 |
| **With verification by machine; three runs of two saves** | **0.74 to 0.96** | **30 to 68** |

On 12,000 machines, one save cost 17.7 s, and its longest turn took **892 ms**, where the aim is 250. That turn applied a log entry, probably the one that begins the checkpoint and lists every shard.

Verification now goes by machine: it looks up each machine once, and looks closely only at the packs of machines that have not read all theirs. A poll looks up at most 16,384 answered packs.

## What failed

We kept each checkpoint's packs in a list by shard, and ignored absurd numbers. The test of hostile messages showed that the inventory then disagrees with what machines list, so the map came back.

## What is left

- **The leader's work still grows with packs,** which are about 20 a worker. Each copy has two messages. Beginning a checkpoint, counting its copies, confirming it and deleting the one before each take a single turn.
  Comparing machines' names was the largest item in a profile at 3,600 machines, with 18%. Numbering them is the next step.
- **The shares of the limit on files are counted, not enforced.** Callers that wait for a session hold a file each, and the listener turns new ones away only when 32 are left.
- **The sizes of lists are not known to the leader,** which takes them to be equal. So a large list may be bundled with small ones, and be written once more for their sake.
