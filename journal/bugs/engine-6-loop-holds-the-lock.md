# A counted loop over a subset locked up the other workers

Reports: engine 6.

**How it showed.** A minute after the job was cancelled, the next one still waited for those workers.

**Cause.** A worker with no task in the loop ran all its rounds in one call, under the engine's lock.

**Fix.** One call refills the tape at most 32 times. The engine then asks to be called again, with `Action::Yield`.

**Cost.** None measured.

**Test.** `a_long_loop_with_no_task_here_yields_the_engine_and_goes_on`.
