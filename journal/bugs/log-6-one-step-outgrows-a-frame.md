# A job hung if one step captured more than a frame holds

Report: the rest of [log 6](log-6-reruns-pile-up-arrays.md).

**How it showed.** A step of a loop with a `State` captured four arrays of 70 MiB in turn. The leader tried without end to send them to a new worker, and no new driver could open the job.

**Cause.** In such a loop a discard waits for the end of its block, so that all drivers cut their blocks alike. A new worker or driver gets all of the job's code in one frame, which held 256 MiB.

**Fix.** If shipping would take the job past 224 MiB while discards wait, the driver makes an [optional cut](new-waits-for-files-changed-the-record.md), which lets them go. The block's fingerprint marks that cut, and a rerun makes just the marked ones, so other jobs' blocks are as before. A rerun never sends what it has discarded while catching up.
No cut can be made inside `job.repeat`, and none frees a library. So a controller's frames to workers and clients may take 1 GiB, and code past 896 MiB is refused with the remedy before it is sent.

**Cost.** Such a step has several blocks. A job that passed 896 MiB and never needed a new worker or driver used to finish, and is now refused. A new driver must still receive the job's code within 8 s; slow networks were not tried.
If an export lies after such a cut with no restart point between, an edited script must still write and reduce as often before that cut. An earlier commit cannot resume such an export.
If it lies inside that very iteration, the launches before the cut must have the same fingerprint, or the resume is refused; that is the known issue *large step*.
At first their count was enough there too. An edit that added a launch then moved the cut, so another launch was applied twice, and the answer was wrong.
[So did an edit that added a wait as well](new-wait-taken-for-a-cut.md).
In a whole iteration a cut that was placed by counting could come before a launch that writes nothing, which gave a false notice that launches differ.
It is now put off while the block may yet get the recorded fingerprint. If it does not, the open block is split where the count had placed the cut, so an edited script is judged as before.

**Tests.** `test_a_step_may_capture_more_than_a_message_holds` and the one that follows it in `python/tests/test_reruns.py`, `only_a_controller_may_send_a_frame_*` in `net/src/tests/connection.rs`, and `code_that_no_message_could_bring_*` in `client/tests/meaning.rs`.
