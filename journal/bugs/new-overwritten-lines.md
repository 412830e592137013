# Two cores overwrote each other's lines in a file that stayed open

Reports: overwritten lines. `test_a_file_stays_open_when_the_driver_changes_an_input` found it, while batches were being broken up by force.

**How it showed.** One partition wrote a line in each step to a file that a cached function had opened with `"w"`. On a worker with two cores, about a quarter of the lines were lost, though nothing failed.

**Cause.** Each core has a Python process, and each of those has its own offset in the file. A partition that came back to a core went on where it had left off there.

**Fix.** Before each task, a process that left such a file at its end goes to the present end, if another process has gone on at its end in place of emptying it. A second extended attribute records that.
A first version moved after any other opening, and so misplaced records that two openings wrote side by side, even on one core.
A process does the same before it ends. Closing a compressed file writes an empty stream, which used to overwrite what another process had added.

**Cost.** Up to two `fstat` calls in each task for each such file, and two `getxattr` calls if it has grown.

**What remains.** Tasks that open or write to the file at the same time [can still overwrite each other](new-lines-at-once.md).

The fix also sent processes to the end that were meant to stay, which [has been mended](new-misplaced-records.md).

**Tried for tasks at once, and undone.** Each such file was given `O_APPEND`. All lines then arrived, but a kernel that seeks back to rewrite a line, which is right today, appended instead.

**Test.** `test_processes_that_take_turns_do_not_overwrite_each_others_lines` and the one after it. `test_a_file_that_was_not_left_at_its_end_keeps_its_place` and `test_two_openings_in_a_script_keep_their_own_places` guard against going too far.
