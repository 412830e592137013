# A set-up call found the Fortran variables of the launch

Reports: new.

**How it showed.** `job.setup(physics.init)` ended each host with "already allocated", if the script also named the array that `init` allocates. If the script changed a variable after `init` had read it, hosts silently made their tables from the later value.

**Cause.** A host set the variables that travel with a kernel first, and then made the set-up calls.

**Fix.** The driver notes the small and the unallocated variables before each set-up call, and a host puts back those that it was sent before it repeats that call.

**Cost.** None that was measured. An array of over 512 items that a set-up call reads must still not change afterwards, as the contract says.

**Test.** Two cases of `test_a_variable_travels_wherever_it_was_set` in `python/tests/test_f2py.py`.
