# Exports and resumes took several times a partition in memory

Report: scale 7.

**How it showed.** A node with 256 MiB of state grew to 856 MiB to export it. One piece of 4 GiB took 8.1 GiB to export and 12.1 GiB to resume.

**Cause.** A piece was read whole, and copied to decode it, to strip its margins and to add its checksum, for up to four packs at once. Assembling and loading chunks did the same.

**Fix.** All three read and write 256 KiB at a time (`checkpoint/src/export/stream.rs`). A file still gets its name only once its sources' checksums have been tested.
The test also found that a fetch copied each tile twice, which passed the sizing too. It now makes one copy.

**Cost.** None known. The format is the same.

**Test.** `test_large_partitions_are_exported_and_resumed_a_little_at_a_time`, in `python/tests/test_memory.py`.
