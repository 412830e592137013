# A resume is denied clearing its kernels' scratch folder

**Found by** an independent tester (a model), on the fix for [wiped results](resumed-set-up-wipes-results.md), which caused it. It is open.

**How it shows.** A script begins with `shutil.rmtree("tmp")` and `os.mkdir("tmp")`, and each task writes and reads `tmp/s.npy`. Its resume exits with 3.

**Cause.** An export names every file of its tasks as a result, and a resumed set-up may remove none. Letting it would lose a file that holds the latest or best result, if no later step writes that. Nothing tells such a file from scratch.

**What failed.** An unbroken run cleared the folder before those files were written, so commits 409ad9ea and 493b092c skipped the removal of files that several launches had written, and let it seem to succeed.
That served the script above. A second tester (a model) then showed that the pretence leaks, and it was undone:

| The set-up goes on to | Outcome |
|---|---|
| Copy a template if the folder is missing | The folder was still there, but its other files were gone: 80 for 112, with exit code 0 |
| Launch a kernel that loads the file if it exists | It found a later step's: 4 for 0, with exit code 0 |
| List the folder or import from it, after ignoring errors | Refused, although the denial had let it run |

To be right, the driver, its programs and the set-up's tasks would all need a view without those files. A refusal is the lesser harm.

**Test.** `test_a_set_up_clears_its_kernels_scratch`, in `python/tests/test_resumed_results.py`, is expected to fail. The one after it runs the remedy.

**A second attempt** (cd7c8b1e to b1dbed03) really removed such a file, kept it by a hard link, and put it back when the set-up was over. That served scratch files which the steps reuse.
An independent tester (a model) showed that a link outlives a driver that is killed, and is named only by its path. A later run's resume then got the abandoned run's file, and a wrong answer with exit code 0. Two jobs that shared a scratch file were denied too.
So it was taken out. Naming the links by their export is the next thing to try.
