# Two cores overwrote each other's lines in a file that stayed open

Reports: overwritten lines. `test_a_file_stays_open_when_the_driver_changes_an_input` found it, while batches were being broken up by force.

**How it showed.** One partition wrote a line in each step to a file that a cached function had opened with `"w"`. On a worker with two cores, about a quarter of the lines were lost, though nothing failed.

**Cause.** Each core has a Python process, and each of those has its own offset in the file. A partition that came back to a core went on where it had left off there.

**Fix.** Before each task, a process that left such a file at its end goes to the present end, if the file's mark shows that another task has opened it.

**Cost.** Up to two `fstat` calls in each task for each such file, and a `getxattr` if it has grown.

**What remains.** Tasks that open or write to the file at the same time can still overwrite each other.

**Tried for that, and undone.** Each such file was given `O_APPEND`. All lines then arrived, but a kernel that seeks back to rewrite a line, which is right today, appended instead.

**Test.** `test_processes_that_take_turns_do_not_overwrite_each_others_lines`. `test_a_file_that_was_not_left_at_its_end_keeps_its_place` guards against going too far.
