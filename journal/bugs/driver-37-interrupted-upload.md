# An interrupted upload was half applied

Reports: driver 37.

**How it showed.** In a notebook, an interrupt during an upload of over 32 MiB left some tiles new and some old.

**Cause.** The driver could be interrupted while it waited between the parts.

**Fix.** Once the first part is issued, an interrupt is put off until the last. A second one fails the job, so that a driver can still be stopped while its cluster is away.

**Cost.** The first interrupt waits for the upload, and so for the work that was issued before it.

**Test.** `an_interrupted_upload_is_made_whole_or_not_at_all` in `crates/client/tests/meaning.rs`.
