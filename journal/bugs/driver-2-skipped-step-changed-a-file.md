# A rerun reset an input, and skipped the step that had changed it

Reports: rest of driver 2.

**How it showed.** A script wrote a forcing file, and changed it in step 1, before any launch had named it. A rerun wrote the first contents again, skipped to step 5, and gave a wrong answer.

**Cause.** Restart points stop once a known input changes. Here they were made before it was known to be one. Stopping them for every file that a loop overwrites would end them for any script that saves a figure.

**Fix.** A restart point holds the files that were written shortly before the loop, and that the driver has changed since (`_shipping/prepared_files.py`). A rerun puts one back only if it finds exactly its first contents.
If the file was too large, the first launch that names it is refused, unless the loop has written it again. A Python task that opens it by a computed name fails, and names it. What kernels write, and logs that only grow, are left alone.

**Cost.** Up to 128 KiB in each restart point of such a script, and a look at those files after each wait.

**What remains.** A larger file that compiled code or another program reads by a computed name, since it cannot be told from a diagnostic that no kernel reads. So too a file outside the working directory that another program changes.

**Test.** `test_a_skipped_step_has_changed_a_file_that_no_kernel_had_named` and `test_a_large_skipped_file_is_named_although_kernels_compute_its_name`, in `python/tests/test_input_files.py`.
