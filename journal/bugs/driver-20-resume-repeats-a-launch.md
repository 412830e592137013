# A cached load between two launches made a resume repeat one

Reports: driver 20.

**How it showed.** A driver that had skipped steps filled its cache again, waited for a file where its predecessor had not, and was refused. Its export, which lay inside an iteration, then ran a launch twice.

**Cause.** That wait ended a block, and an export's record let a shorter block stand for a longer one.

**Fix.** A resumable loop that can reach a cache, scratch or an unread dataset ends its block after each launch that names files. Its waits for files then end none, so the record does not depend on them. The first driver decides this, and restart points carry it. Launches of a library count only once it may name a file that the driver has read in the loop, or waits for, since every kernel of most libraries would. Restart points carry those names. Also, the record counts the writing launches of each block inside an iteration, and a script that has made another number in the export's last, partial iteration is refused.

**The second fix.** A cached function of an installed package is found by following the loop's calls into it. A package may also keep what it reads in a dictionary or in any other way, so a loop counts too if it can reach an installed function that names `open`, `load`, `read` or the like, and pays the cost below. That includes a loop that only uses `tqdm`, `yaml` or `psutil`. A cache is not found in compiled code, nor in the standard library and the large libraries that are never entered, so its loop ends no blocks early. Counting every loop would cost each of them its fusion.

**The third fix.** In such a loop, a rerun that reads a file ends its block only where the record has a block with that very fingerprint, and makes those cuts whether or not it reads there. So it may also wait less often than its predecessor, with the same launches.
In an export's record that cut is put off. Unless the block then gets the recorded fingerprint, it is split at the place of the wait, so an edited script is judged as before.
That is not done for an earlier export. It let a script with a new read pass the whole iterations, in which it used to be refused, and then apply a launch twice in the last, for which such an export has no count.

**What remains.** The wait still ends the block if the driver writes the file, or if a kernel that writes files may name it (*rest of driver 20*). A kernel that rewrites that file and one that only reads it and writes a log have the same words. With the first, the cache held contents that are gone, and the rerun must not go on; with the second it should.
Telling them by the file's contents was tried: a point carried a digest of what the driver had found at each wait, and a rerun that found the same followed the record. That mended the case, but the cache may have been filled at a read for which nothing waited.
A loop that cached 5 before its first launch, and whose kernel then wrote 2, summed 18 in place of 30. It is refused today.
If an export lies at a later wait for a file in that step, the resumed driver does not wait there, since it has waited already, and is refused. Following the record there is [the cut that may not be followed](driver-27-blocks-end-elsewhere.md).
Letting a driver that is catching up wait again at each later read was tried, and mended that case. But it then refused an unchanged script that is right today, which reads the file twice in a step, and whose export lies at a fetch or a read of a value after that.
An earlier export does not say where its driver waited (*earlier export with a cache*). Nor does a new export of its resumed job, for the blocks that it has taken over, until that job makes a restart point.

For that, a driver that is catching up was made to wait for a file without ending its block. The report's export then gave 20, rightly, instead of 22. It was not kept: a driver that opens the file in every step did end a block there, and its export, which is right today, would then lose a launch or be refused. A cache may miss in every step too. Only the block's fingerprint tells the two apart, and an edited script matches neither. Ending the block afterwards, where the wait was, if no fingerprint matches, would serve both. The third fix does that in a resumable loop. It was not tried in other scripts, nor at an export's end, where the rest of the block would have to run.

**Cost.** Such a loop has one more block for each such launch, across which nothing is fused, even if the cache that it can reach reads no file. Those entries have four more bytes, so the log and the messages have new formats. Earlier exports load as before, with neither protection. An export from inside an iteration needs a script that writes fields as often in that part.

**Test.** `test_a_rerun_may_fill_a_cache_from_a_file_between_two_launches`, `test_or_the_dictionary_of_an_installed_package`, `test_or_the_cache_of_an_installed_package`, `test_or_a_cache_of_the_standard_library`, `test_or_after_the_launch_of_a_library_that_names_the_file`, the three before that, and `test_an_export_inside_an_iteration_needs_the_same_launches_before_its_wait` in `python/tests/test_restart.py`.
