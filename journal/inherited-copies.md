# A checkpoint rereads the copies that it inherits

**Problem.** A field that has not been written since the saved checkpoint is not written again: the new checkpoint
inherits its packs. An outside test corrupted all three copies of a constant field, and the next checkpoint was still
called saved in one run of two. Only the scrubber could have noticed, and it reads 8 MiB a second, so at real size one pass
takes a quarter of an hour or more. Meanwhile the live workers held the only sound copy, and one failure would have lost the job.

| Option | What it costs | Why not, or why |
|---|---|---|
| Never inherit | Sends constant fields again each time. Between machines a GiB costs the job about 2.7 s, nearly all of it for the network ([measured](full-size-checkpoints.md)) | It pays the dearest part of a checkpoint to check the cheapest |
| Scrub faster | Reads all the time | It narrows the window, and does not close it |
| Verify when the checkpoint begins | Nothing on the critical path | Damage during the 25 s of a full-size save goes unseen |
| **Verify once the new packs are in** | Each holder reads its inherited packs from its own disk, and the save takes that much longer | No network, and the shortest window |

Only the last was built. The leader asks each holder to read its inherited packs past the page cache, and counts a copy only
if it was verified for *this* checkpoint in the holder's present session. The [roll call](roll-call.md) follows as before.

A corrupt copy is reported lost, and is rebuilt from a sound one. If none is left, the leader gives the checkpoint up and begins
another at once, which inherits nothing and so takes every field from the live workers. It does the same, without waiting for the interval,
whenever the scrubber finds that the saved checkpoint has lost its last copy of a pack.

New packs are [now read again too](bugs/audit-1-copies-never-sound-at-once.md), and so are [pages, in turns](bugs/saved-23-bad-page-unnoticed.md).

**What remains.** A copy can rot just after it was read, as it can just after it was written. No protocol closes that window; three copies make it harmless.

`python/tests/test_checkpoints.py` corrupts two copies and then all three on a running cluster, and kills a worker afterwards.
