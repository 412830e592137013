# Running nodes refused a log whose terms were lower than they had seen

Reports: log 13, and the rest of scale 1.

**How it showed.** A lone controller was started on an empty folder, as its message advised. Every running node hung up on it for good, as a deposed
leader. The same could follow when newer folders were put back, or when `stencil recover` ran with a slow clock.

**Cause.** Nodes and workers compared the terms of different logs. Only recovery allowed for that, by taking its term from the wall clock.

**Fix.** A deposed leader gives up within three heartbeats. So a node follows a lower term that has gone on welcoming it for five failure timeouts,
while no other leader has spoken. It restarts its workers, which remember terms and job ids. Recovery adds a fixed amount to the term, and reads no clock.

**Cost.** Such nodes join after 15 s. The format of the log changes.

**Test.** `a_lower_term_that_goes_on_leading_alone_*`, in `node/src/logic/tests.rs`.
