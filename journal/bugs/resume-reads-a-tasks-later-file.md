# A resumed driver read a later version of a task's file

**Who found it.** An independent tester (a model), on the files of drivers and tasks.

**How it showed.** Tasks overwrote one file in each step, and the driver read it. If the job had gone on after its export, or had no state, the resume gave a wrong sum.

**Cause.** The resumed job had no history of that path.

**Fix.** The export names the version that tasks had left, and since when. The driver is refused if it reads the file in a repeated step before then, or finds another version before a task of its own has written it.

**What failed.** The first version also refused a script whose tasks write the same bytes in each step. A version now dates from the first task that left it.

**What remains.** A listing counts files that the exported job made after the export. No export can name those, and they look like any file that a user has put there.
Commit ba25e922 failed the job once a task wrote a file that the resumed loop had listed, and that the export did not name. That stopped the script that counts its snapshots.
It also stopped one that only calls `glob("STOP*")` in each step, since Stencil sees a listing and not which names are used. So it was taken out.
A repeated step that reads its tasks' log finds the lines up to the export. To refuse that was tried, and refused sound scripts, which use only their own step's line.

**Cost.** Each such file is hashed when the driver first reads it.

**Test.** `test_a_later_version_is_not_read` in `python/tests/test_resumed_results.py`.

**Since then,** [one rule for files](../one-rule-for-files.md) has ended what remained.
