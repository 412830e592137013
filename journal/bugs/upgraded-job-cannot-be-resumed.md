# A job of 82057b98 could not be resumed if its set-up wrote a scratch file

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** After an upgrade and an export, the unchanged script failed with "its set-up may not remove or overwrite `scratch.npy`".

**Cause.** A launch of a resumed set-up may [write a result again](resumed-set-up-wipes-results.md) only if the exported set-up wrote it too. A snapshot of 82057b98 had dropped each file's first change, so none seemed to.

**Fix.** A file's history now always begins with an entry for the job's start. One that lacks it comes from an earlier format, and counts as written by the set-up. Such a file is still copied aside first, and a step that then reads it still fails.

**Test.** `only_a_history_of_an_earlier_format_may_lack_its_first_change`, in `crates/controller/src/state/parts/files/carried.rs`.
