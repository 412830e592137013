# A file that stayed open was emptied by a changed input, or doubled by a rollback

Reports: new, from the review of the rest of driver 2 and of engine 3.

**How it showed.** A kernel wrote to a file that a cached function had opened with `"w"`. When the driver rewrote one of the kernel's inputs, the earlier lines were lost. After a rollback to before the file was opened, they were there twice.
Also, a class that had `os.stat` as an attribute could not call it while kernels were writing.

**Cause.** The list of replaced inputs is part of a snapshot, and a new snapshot begins with empty caches. The file's mark did not say which task had emptied it. The wrapper of `os.stat` was a plain function.

**Fix.** A host goes on with a snapshot that differs only in that list. The mark names the task, which empties the file again if it is repeated. The wrapper is a `partial`, with the name of `os.stat`. A host also no longer remembers every path that it has opened.

**Cost.** A digest for each snapshot that a host loads.

**What remains.** A task was known only by its kernel, partition and iteration, [which was not enough](new-repeated-lines.md).
A header that is written on opening [comes again with each new process](new-repeated-header.md).
A kernel whose captured values change, or a second kernel, still empties the file again, as it always did (`testing/known_issues/engine/changed_kernel_empties_its_file.py`).

**Tried for that, and undone.** A second snapshot went on at the file's end, if the same cached call opened it and the driver had not cleared or replaced the kernel's caches. On a cluster the lines all arrived, and a script that calls `cache_clear` still emptied its file. But the function runs again for each snapshot, since it may depend on what has changed. A table that it writes on opening so grew at each step, and a kernel that took its size gave 5, 10, 15 in place of 5, 5, 5. That is a wrong answer with no failure at all. The attempt left `--reference` as it was.

**Test.** `test_a_file_stays_open_when_the_driver_changes_an_input` and `test_a_file_is_emptied_again_only_by_the_task_that_emptied_it`, in `python/tests/test_open_files.py`, and `test_stat_does_not_become_a_method_while_kernels_write` and `test_stat_keeps_its_name_while_kernels_write`, in `python/tests/test_input_files.py`.
