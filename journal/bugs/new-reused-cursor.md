# A reused SQL cursor is taken for undeclared state (open)

Reports: new.

**How it shows.** A loop that selects afresh in each step, through one cursor, is warned that it changes the cursor, and has no restart points.

**Cause.** Nothing public shows how far a cursor has come, so one that has selected counts as changed.

**Tried and undone.** A cursor of `sqlite3` drops its statement once it has no rows left, which the collector's references show. Counting such a one as unchanged ended the warning.
But a loop that inserts through the cursor, and then counts the rows of a database in memory, got restart points too. Its rerun skipped the inserts, and was refused; without the change it repeats its steps and gives the right answer.
A needless warning is the lesser harm, so the bug stays.

**Test.** `driver/reused_cursor_is_taken_for_state` among the known issues.
