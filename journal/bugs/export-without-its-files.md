# An export was useless once tasks had updated a file again

**Found by** earlier testing. It was a known issue.

**How it showed.** Tasks read and rewrote a small file in each step, and the job went on after its export. The resume asked for a version that existed nowhere.

**Cause.** An export only named that version.

**A fix that is held back.** It is in commit 4c9c93ad. The product was over its limit of size, and the bug is a refusal that a copy by hand avoids. So it is open.

The machine that begins an export copies such files into it. It takes each from its place, or else from the tasks' copies for rollbacks, and checks its hash. Workers keep those copies while an export is asked for. The refusal says where the file is.

**Not chosen.** A resume could put the files back by itself. [That has lost data before](resumed-set-up-wipes-results.md), since a user may have changed them on purpose.

**Cost.** An export grows by up to 256 MiB, which one machine copies before the fields are written.

**What it left.** Files beyond that size, or beyond 1,024, are left out, and so are those on one machine's own disk. A periodic export can miss a file if the job saves twice before it has begun.

**Test.** `test_a_resume_can_be_given_them`, in `python/tests/test_files_in_exports.py`, is expected to fail.

**Since then,** [one rule for files](../one-rule-for-files.md) has ended what remained.
