# A program that a signal ended as it started was taken for a static one

**Found by** a run of CI under heavy load, in which `test_a_task_stops_its_programs` failed once.

**How it showed.** A kernel started `sh -c "echo; exec cat"` and terminated it. The job failed with "it starts `/usr/bin/cat`, which does not report the files that it uses". A script that `timeout` ends could meet the same.

**Cause.** A program reports from the constructor of the preloaded library, and one that stays silent counts as static. A signal between `exec` and that constructor silences any program.

**Fix.** Before it starts a program, the library reads its header, or that of a script's interpreter. It notes whether that will load the library: it names a loader, is for this processor, gains no privileges, and can reach the library. The library also reports each `kill` and `killpg` that may end a process. Such a program that is still silent then is excused. A static one is refused as before, stopped or not.

An independent tester (a model) still saw the refusal once in some hundreds of tasks: a starter blocks signals while it tells of a start, so its news could follow the killer's. So a start is also excused if its starter has a signal pending, or has ended.

**Options that lost.** The header alone would excuse a program whose loader leaves the library out for a reason that no header shows, such as a security module, and its files would go unseen. Blocking the signal across `exec` does nothing for SIGKILL.

**What remains.** The task is still refused if the signal comes from outside it, or ends its own sender too, as `kill 0` does.

**Cost.** About a dozen system calls for each program that is started, and one message for each signal.

**Test.** `test_one_that_is_stopped_as_it_starts_is_not_taken_for_static` in `python/tests/test_terminated_programs.py`. Its program waits in `.preinit_array`, before any constructor. `test_one_that_a_signalled_program_starts_is_not_taken_for_static` covers the late news.
