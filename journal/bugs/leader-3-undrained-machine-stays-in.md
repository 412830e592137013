# A machine that had been undrained was never quarantined again

Reports: leader 3.

**How it showed.** Its links broke a second time, and the job rolled back every 17 s.

**Cause.** The leader still took it to be out, since only its own readmissions cleared that mark.

**Fix.** Each review clears the mark of a machine that the log does not list as quarantined.

**Cost.** None.

**Test.** `a_machine_that_was_undrained_is_left_out_when_its_links_break_again`.
