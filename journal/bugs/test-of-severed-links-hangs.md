# A test of the mesh could hang on a busy host

**Found by** a model, in a run of the unit tests at a load of 300.

**How it showed.** `every_frame_arrives_once_and_in_order_while_connections_keep_failing` had not ended after eight minutes. On one CPU it hung in four runs of four.

**Cause.** The tests' own `sever_all` woke the polling thread, and then waited a millisecond for its lock. If the two shared a CPU, the poll had taken the lock again and gone to sleep before that wait began.

**Fix.** One thread waits for the lock, and another wakes the poll. The test's workload and checks are unchanged.

**Test.** That test, under `taskset -c 0`.
