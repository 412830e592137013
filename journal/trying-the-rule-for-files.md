# Trying the rule for files

An independent tester (a model), who wrote none of it, ran ordinary scripts on [the rule](one-rule-for-files.md) at 080cb690, and on the undoing of files at de666aec.

## Method

There were 39 scripts of six steps. Each ran with `--reference`, and under plain `python` on three local machines. If that worked, it ran a second time in the same folder,
with its driver killed and run again (with and without a declared state), from an export that the job had passed, and with a worker killed. Answers and files were compared with the reference run's.
NetCDF, HDF5 and `.npz` files were compared only by size, and logs as lists of lines. All but one script had one tile. The host was overloaded, so de666aec ran only 14 scripts, nearly all of them ones that had shown trouble.
The examples and the guide were left to the test suite.

## What held

Dumps by `np.save`, `pickle`, `to_csv`, `to_netcdf` and the driver's `to_zarr`; a latest file; pictures; forcing; write and rename; temporary and scratch files; a cache; a file that a later step reads;
a backup by rename; a stop flag; and Fortran's default `open`. Logs by `logging`, `print`, C, Fortran and a shell lost no line. A kernel that saves a dump and then raises keeps the dump. No run left a draft behind.

## What differed

| Script | de666aec | The rule |
|---|---|---|
| A kernel appends binary records, which are summed after the job | 84 after a rollback, which is right; 156 after a resume | **124 after a rollback, with no message**; 156 after a resume |
| A kernel's text log | Exact after a rollback | Lines repeat |
| The script moves away a folder in which a task has written | Right | **A rollback failed the job** |
| A kernel calls `to_zarr(mode="w")` | Right | **A resume is refused**, as is a second run |
| The script reads `restart.npy` if it exists, and saves it at the end | Right | The first run passes, and **the second is refused at its end**. Saving after `job.finish()` works |
| A kernel writes a Fortran stream with no `status` | Right | The second run is refused at once |
| The script reads its log for a last plot | Right | Refused at the end. Plain `python` let NumPy's `loadtxt` pass, though `stencil run --reference` did not |
| The script gathers tasks' files and removes them | Right, but a resume fails | Refused at the end |
| The script runs `tar` on tasks' files and removes them | Right, but one rerun is refused | Refused by the reference run, although the manual allowed it. The manual was corrected |
| The script appends to a Zarr store | Right, but one rerun and the resume are refused | Refused in the second step |
| A kernel replaces a file through a symbolic link | Fails on a cluster | Failed too |

On both designs, a resume fails if the script removes a file that the exported job went on to remove before it finished. On both, a rerun without a state is refused if it lists its dumps to keep the last two.

## The thirteen bugs

Ten are gone. "Rerun repeats a change to a file" is gone for NetCDF records, but a rerun still appends rows twice. "Log that is held open" is half gone, and "Lines of a set-up call" is now allowed instead.
Of the ten, "Finished lost history" and "File read on a first call" have no test of their own: tests show that the change which they need is refused. That was judged by reading the tests.

By their names, the deleted tests are of undoing, or of scripts that are now refused. The changes to six test files were read in full. One deletion matters: `test_a_log_ends_as_in_a_serial_run`
tested a result that users saw, and that is now lost.

## Verdict

The rule deletes far more than it adds, and runs most scripts that write logs, dumps and pictures. But it ends ten bugs where twelve were wanted, it makes one wrong answer,
and one of its refusals comes only at a resume. So it does not meet all the conditions that were set for it.

## What was mended

- **Appended records.** A replay of a committed task now appends to a draft, which is dropped. It cannot if a task has held that log open, since later tasks would write to the draft too; a note says so.
  Tasks that were not committed at the fault still repeat their records, so for text the wrong answer is rarer, and remains.
- **Binary records** are now refused as the first task or step that appends them ends. The test is a control byte in the file's first 4 KiB. Invalid UTF-8 would refuse logs in Latin-1,
  and a look at the tail would refuse a long job for zeros that a power cut has left.
- **Moved folders.** A note names the latest task that wrote in each folder. If that folder is gone, a replay gets a draft of it. That costs a symbolic link for each writing task and folder. Neither this nor the look at logs was timed.
- **Links.** To write through a link no longer counts as a question about its target's size.

Their tests are in `test_habits_with_files.py`. Two tests in `test_rollback_of_files.py` expected repeats in a log that each task closes, and now expect each line once.

Repeated rows, the Zarr store and the restart file [were mended later](one-rule-for-files.md#meeting-the-bar).
