# A late record crashed a worker

Reports: safety 6.

**How it showed.** Someone on the path delivered a record after its link had ended, with junk behind it. The worker panicked.

**Cause.** The refusal left the reader in the middle of a step. It looked like a lost connection, which is read once more.

**Fix.** A reader takes no more bytes after any error but its socket's.

**Test.** `a_reader_takes_no_more_bytes_after_a_record_was_refused` in `net/src/tests/attacks.rs`.
