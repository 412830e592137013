# A resume is denied clearing its kernels' scratch folder

**Found by** an independent tester (a model), on the fix for [wiped results](resumed-set-up-wipes-results.md), which caused it. It is fixed for files that the steps reuse.

**How it shows.** A script begins with `shutil.rmtree("tmp")` and `os.mkdir("tmp")`, and each task writes and reads `tmp/s.npy`. Its resume exited with 3.

**Cause.** An export names every file of its tasks as a result, and a resumed set-up may remove none. Letting it would lose a file that holds the latest or best result, if no later step writes that. Nothing tells such a file from scratch.

**What failed.** An unbroken run cleared the folder before those files were written, so commits 409ad9ea and 493b092c skipped the removal of files that several launches had written, and let it seem to succeed.
That served the script above. A second tester (a model) then showed that the pretence leaks, and it was undone:

| The set-up goes on to | Outcome |
|---|---|
| Copy a template if the folder is missing | The folder was still there, but its other files were gone: 80 for 112, with exit code 0 |
| Launch a kernel that loads the file if it exists | It found a later step's: 4 for 0, with exit code 0 |
| List the folder or import from it, after ignoring errors | Refused, although the denial had let it run |

**Fix.** The removal is real, and it is undone when the set-up is over. So the set-up finds the file gone and the steps find it there, as both did in an unbroken run, whether it is scratch or the best result so far.
A hard link keeps it meanwhile, under a name that follows from its path. A driver that is refused puts it back as it ends, and a killed one's successor does so.

[An earlier attempt](resumed-set-up-wipes-results.md) brought all results back, and failed. So this is allowed only where none of its failures can arise:

| Still denied | Why |
|---|---|
| A file that only one launch has written, or a log | It may be a cache that the set-up means to clear |
| One that a task has used before writing it, or that the set-up's launches write | Those launches may be replayed after the file is back |
| To rename it, or to remove it after reading it | It would be archived or merged, and count twice |
| To make another in its place | One of the two would be lost |
| Any removal once the export is loaded | The tasks of an earlier driver may be running |

The first two rows hold some scratch files too, and the entry in the known issues is now about those. Their denial loses no result, and the resume goes on once they are moved away.
A program's reads are not seen under plain `python`, so what it archives there also comes back.

**Test.** `python/tests/test_cleared_scratch.py`. In `test_resumed_results.py`, `test_a_set_up_clears_each_steps_scratch` is expected to fail, and the one after it runs the remedy.
