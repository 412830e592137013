# Forked drivers shared one job, and their answers mixed

Reports: driver 1.

**How it showed.** A script ran a spin-up job, and then an ensemble in a `multiprocessing.Pool`. Both members silently got 374, where 80 and
4,000 were right. The reference run was wrong too.

**Cause.** A fork copies the thread's random generator, so the children opened their jobs under equal keys. In the reference run they shared
the pages of one arena, each with its own list of free blocks. Two more causes lay beside those: with `--name` each child gave its job the
same name, and a child's reference run waited for ever for its parent's pool of threads.

**Fix.** Keys come from the operating system. Each generation of processes makes its own arena. Only one of a script's processes counts from
the given name, and the others add their jobs' own names to it. A parent and its first child settle which by binding a socket's name.
A forked reference run uses one thread.

**Test.** `test_forked_drivers_have_a_job_each`; `test_a_parent_and_its_first_child_do_not_both_take_the_given_name`;
`test_a_forked_reference_run_does_not_wait_for_its_parents_threads`.
