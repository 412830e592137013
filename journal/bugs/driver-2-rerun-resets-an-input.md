# A rerun reset an input before it opened its job

Reports: rest of driver 2.

**How it showed.** A script wrote its first forcing, opened its job, and later changed the file. It was killed, and run again under plain `python` while its last launch had yet to read the file. The answer was wrong, and the exit code was 0.

**Cause.** The write can come before the script has even imported Stencil, so nothing can hold it back. The later contents are then gone, and they may be too large to keep at every step.

**Fix.** The driver notes the recent files of its folder as it opens the job. Once it has changed one, snapshots that name it, or have the parts of its name, carry a digest of its first contents, outside their fingerprints.
A task that has opened the file, and then finds those contents, fails the job and names it (`_hosting/reset_inputs.py`). After `stencil retry`, the rerun writes the later contents before any task runs, and the answer is right.

**Cost.** As it opens a job, a driver reads up to 256 KiB of each of up to 100 recent files, and it looks at them after each wait. A kernel is shipped once more when such a file first changes.
A kernel may [put the first contents back](new-false-failures-over-input-files.md), so nothing fails while the driver of a job that writes files still lives.

**What remains.** Kernels in C or Fortran, names that are computed from more than numbers or that a kernel may also write, reads by compiled code, and first contents that differ from run to run.
Failing on any other contents than those at the launch would refuse kernels that write to such a file themselves. A first attempt left out every file that a kernel might write, and so missed the case that was reported.

**Test.** `test_a_task_that_finds_an_input_reset_by_a_rerun_fails_and_names_it` and `test_a_reset_input_is_named_although_its_name_has_a_number`, in `python/tests/test_input_files.py`.
