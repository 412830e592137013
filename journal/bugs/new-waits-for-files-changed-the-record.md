# Waits for files refused exports and reruns, and slowed other scripts

Reports: new, from the review of driver 17.

**How it showed.** A script listed a folder in the middle of an iteration. Its earlier export was refused, and so was its rerun if it looked only now and then.
A script that looked for a stop file with `glob` waited for every launch of a SciPy kernel.

**Cause.** Such a wait ends a block, and the record has blocks. And the words by which a kernel was taken for a writer always included `write`.

**Fix.** A driver that is catching up makes these cuts just where its record has them, whether or not it looks at a file there (`client/src/job/optional_cuts.rs`).
Only a kernel's own code, or a package that is not known, makes it a writer, and `open` does so only beside a mode that writes (`_shipping/reading.py`).

**Cost.** While it catches up, a driver whose kernels write files looks at its record before each launch.

**Test.** `test_an_export_from_before_these_waits_carries_on`, `test_a_rerun_may_look_at_files_at_other_times` and `test_the_driver_does_not_wait_for_a_folder_or_for_a_kernel_that_only_reads`, in `python/tests/test_input_files.py`.
