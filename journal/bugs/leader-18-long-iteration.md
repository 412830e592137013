# A link that worked for two minutes cut a longer iteration short

Report: *rest of leader 18*. It is narrowed, and still open.

**How it showed.** A link worked for 150 s at a time. A job soon repeated its lost work, but that lay in an iteration of ten minutes. Its machine returned, and the iteration began again.

**Cause.** Once a job had caught up, two minutes of health ended a machine's wait, since the job's next iteration might never end.

**Fix.** Time ends no wait if the driver has already issued the end of an iteration. The job then has a known amount of work before it.

**Cost.** That iteration runs to its end without a machine whose link has been mended, and other running jobs do without it too.

**Test.** `a_link_that_seldom_fails_cuts_no_long_iteration_short`, in `sim/tests/sim/stragglers.rs`.
`a_machine_waits_for_two_minutes_*` required the machine to return in the middle of such an iteration, which is this very bug. Its block now ends no iteration, and its times are as they were.
Its former workload is kept in `a_machine_waits_for_the_end_of_an_iteration_*`, which requires the machine to return within 5 s once that iteration can end.
