# An audit repeated its writes to a large file

Reports: engine 12.

**How it showed.** A Fortran kernel appended to a log of 17 MiB in 20 tasks, and left 30 lines.

**Cause.** An audit's runs got a copy of a file of up to 16 MiB, and otherwise the real one.

**Fix.** They get a larger file only for reading, and their writes to it are discarded (`native/large_files.rs`). The task's first run has made the same writes, so they read back the same bytes.
What they seem to append cannot be read back, so such an audit refuses nothing.

**Cost.** Tasks that append to such a file, after opening it for both uses, are in effect not audited.

**Test.** `test_an_audit_does_not_change_a_large_file`, in `python/tests/test_open_files.py`.
