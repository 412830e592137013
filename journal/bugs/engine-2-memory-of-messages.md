# A worker with output, or with lists that move, grew to many times its state

Reports: engine 2, engine 5.

**How it showed.** A Python job with 32 MiB of state and an output reached 1,260 MiB in 160 records. A cloud of 16 MiB that passed through 64 partitions left 2,600 MiB behind.

**Cause.** No buffer ever gave memory back. Messages used the buffers of the halo pool, so each of those in turn grew to the size of a tile, and the pool's test for oversized ones ignored memory that is shared with Python. Lists, outboxes and each host's mailbox kept their largest size, and whatever Python read was held twice.

**Fix.** A message's buffer is freed once it is delivered or posted, so it never enters the pool, however small the tiles are. Lists and outboxes are trimmed when they hold a quarter of their memory or less, and a host's mailbox keeps 1 MiB. Shared buffers grow in shared memory, and their messages are cut into it. The first job now holds 149 MiB between records, and 266 at its peak.

**Cost.** Each message is allocated afresh, and a large one faults its pages in at every step. The protocol between a worker and its Python hosts has a new version.

**Test.** `python/tests/test_memory.py`.

**The rest, which is open.** With checkpoints the same job peaked at 300 MiB. A list kept the buffer that it had lent to the last one, and now does not, which costs it fresh pages at each checkpoint
(tested in `worker/src/engine/partition.rs`). That brought the peak to 265-270 MiB, but with 64 tiles it is still 300-330. Tiles send the next record while its writer works on the last,
so the worker holds both records' messages, the outboxes, the staged record and the host's reply at once. Freeing that reply as it is copied gained nothing.
An outbox is state until its partition receives, so it cannot be freed when it is sent, and other launches would keep earlier exports from being resumed.
