# A pause of one machine failed a queued job

Report: leader 5.

**How it showed.** A queued job that needed all four machines was refused with "does not fit in memory" when one was paused for 8 s.

**Cause.** Admission noticed missing workers only by the number that a job had started with, and a queued job has none.

**Fix.** The leader logs that the cluster had room for a waiting job, and such a job is never refused. Nor is any other, until each machine that this leader has lost has been away for a minute.

**Cost.** The log has a new entry. A refusal can take a minute just after a loss.

**Test.** The last two tests of `controller/src/tests/memory.rs`.
