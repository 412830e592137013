# An export was refused for a comment, a folder or a print

Reports: driver 27.

**How it showed.** With no `State`, a resume was refused if the script printed less often, or not at all while catching up. If a kernel's data kept changing, a comment or another folder was enough.

**Cause.** An export's record was compared block by block. Reading a value ends a block, and so does discarding captured data, at a step that depends on the sizes of images.

**Fix.** In the iterations that an export holds whole, the driver ends its blocks where the record does (`client/src/job/optional_cuts.rs`). It makes a recorded cut if its launches so far have that block's fingerprint.
Where the record has no cut, it puts off a discard, and takes a value from the record. A block that was placed in these ways gets values only if its fingerprint is the recorded one, so reductions cannot be swapped unseen.
An edit that adds launches before a wait was accepted with a notice, and still is: what a cut that the script did not ask for leaves over is passed over, if it makes no values. No launch of those iterations is ever run.

At first two edits that had been accepted were refused: a launch added between a reduction and its reading, and a parameter changed beyond a full block. A cut that the script would make anyway now asks for no exact fingerprint.

Always putting off discards was not tried, since it would then have given every job [the hang of a step that captures too much](log-6-one-step-outgrows-a-frame.md).

**The second fix.** A script that changed a parameter too was still refused, since its fingerprints differed. The digest of a block's code now also covers its ops, leaving out only the arguments and captured data of launches that reduce nothing. A block with that digest that makes values is placed, and gets them, like one that is the same.
Doing so for blocks with no values too accepted a script that had dropped or swapped launches around a wait, which two tests forbid. So a script that changes parameters must keep its calls of `job.wait()`.

**What remains.** Such a script must read values where it did if its kernels' code has changed, or the parameters of a launch that reduces, or if an earlier commit made the export.
Two launches that reduce with the parameters 1 and 2 may have been swapped, so that their values must be, or given each other's parameter, so that their values must stay. The script is the same in both cases. In an export's last, partial iteration, a cut is followed only where the script ends that iteration,
since further launches might belong before the export or after it. A discard that moves before a wait can give a false notice that launches differ.

**Tried and failed.** A value was placed with no digest if it was the only one of its iteration, since none could be swapped with it. That accepted `1` for `1.0` in a launch that reduces, with fewer prints.
But a script that took a maximum in one step and a minimum in the next was then resumed with the two swapped, and got 3 for its minimum and 0 for its maximum. The record shows only that a digest differs, so it cannot tell those edits apart. The same holds for other code, and for an earlier commit's export.

In the last, partial iteration, every cut with the exact fingerprint was followed. A script that had dropped its print then resumed rightly.
But two that are right today were refused: one that adds a launch which writes nothing before the first of two waits, and one that moves a launch across that wait. At the cut they have made the same calls as the first script.
Following only the record's last cut was not tried. It would be made inside the next launch, which really runs, after an output had taken that launch for a repeated one.

A dropped wait with other parameters cannot be accepted: `add(1); wait; add(2)` becomes `add(2); add(1)` both by that edit and by a swap, which must be refused.

**Cost.** While it repeats an export's record, the driver looks at that before each launch. It hashes each op twice. No format has changed, but the digest of code has, so a job that an earlier commit began must be exported.

**Test.** `test_a_resume_may_read_values_at_other_steps` and the six that follow it in `python/tests/test_restart.py`.
