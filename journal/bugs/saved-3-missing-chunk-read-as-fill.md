# `open_checkpoint` read missing chunks as NaN or zero

Reports: saved 3.

**How it showed.** A dataset read as fill once a newer export had replaced its own, or if a chunk had been deleted.

**Cause.** Zarr takes a missing chunk for fill, and `open_checkpoint` checked nothing.

**Fix.** It makes the check that a resume makes, and reads through a store that raises if a file which the export had is gone (`_io/export_store.py`). Land still reads as fill.

**Cost.** Opening looks up the length of every file.

**Test.** `test_a_missing_chunk_is_never_read_as_fill` and `test_land_and_fields_that_were_never_written_still_read_as_fill`.
