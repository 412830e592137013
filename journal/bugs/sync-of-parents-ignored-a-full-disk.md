# The sync of a folder's parents ignored a full disk

**Who found it.** An independent tester (a model), by reading.

**How it showed.** It was not seen in a run. A store's or an export's folder could have counted as durable when it was not.

**Cause.** Every error but `EIO` was ignored, so as to pass over folders that cannot be opened.

**Fix.** Only the errors that mean that are ignored.

**Cost.** None.

**Test.** The test in `crates/checkpoint/src/disk/folder.rs`.
