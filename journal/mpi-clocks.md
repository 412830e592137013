# Ranks read true clocks, and a replay gets the same readings

## The problem

`MPI_Wtime` advanced by a microsecond at each call, since a replay must send what the first run sent. A pause of 0.5 s was measured as 1e-06 s, MOM6's timers said 0.005 s,
and HPCG, which sizes its run by a timer, never ended. The C library's clocks were true but not repeatable. AMG sends the result of `clock()`, so a replay across that point would have failed its job.

## Options

| Option | Verdict |
|---|---|
| True time, and no comparison of replays once a rank has read a clock | It weakens a promise. Lines that were shown would also come from one run, and files from another |
| The driver gives each iteration the true time, and ranks interpolate by logical time | It needs no record, but every timer shorter than an iteration is false |
| Readings go to the driver with what the ranks print | The iteration's hash is committed before the driver could store them, and a replay could begin in between |
| All relays send their readings to one worker, which writes one file | All records of a job would pass through one machine |
| Each rank writes a file in each iteration | 9,600 new files a second at the first user's size |
| Each worker appends its ranks' records to one file, before its task ends | Chosen |

Only the last was built. An iteration is committed only after every worker's task has ended, so a committed iteration has all its records on disk. If the iteration was not committed, some ranks may
replay old readings while others take new ones. Nothing of that iteration has been shown or kept, so it still has one answer.

We first meant to fence the records as we fence names. Naming each file after its attempt is enough: a replay takes a rank's record from the latest attempt that has one, and every attempt writes all of its own.

A record passes between rank and worker through the file in memory that carries images, which is idle while a rank runs. So the shared memory keeps its layout, and programs that
earlier commits linked still run and resume. A new program refuses an earlier worker, which would not empty that file.

## Details that matter

- Each clock has its own sequence. Otherwise a signal handler that asks for the date would shift all later readings of `MPI_Wtime`, which was repeatable before.
- Readings are whole microseconds, and repeats are counted. A loop that only reads a clock then adds at most a million entries a second. In nanoseconds it would add one for each call.
- `MPI_Wtime` follows the date, since the monotonic clock of one machine means nothing on the next.

## What is left

- `times`, `ftime`, `timespec_get`, and a clock that is read by a direct system call or from the processor's counter, are not recorded.
- A replay on another machine gives the first machine's monotonic times. A program that sleeps until such a time with `TIMER_ABSTIME` would sleep for the wrong length. None of the models does.
- After `stencil recover` from an older log, ranks may meet records of the iterations that the log has forgotten. Their timers are then false for that stretch.
