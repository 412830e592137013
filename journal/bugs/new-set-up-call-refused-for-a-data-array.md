# A set-up function that reached an unchanged data array was refused

Reports: found in the review of driver 7.

**How it showed.** The first launch after `job.setup` failed with "something that a set-up function reads has changed".
It was first seen with a function that names `sys.modules`, and so reaches the variables of all the user's modules.

**Cause.** xarray makes a variable's empty `attrs` when that is first read. The function's digest was taken before that.
Taking the kernel's fingerprint then read `attrs`, and so changed the digest.

**Fix.** `attrs` and `encoding` are read before an object of xarray is pickled. A real change is still refused.

**Cost.** None. A kernel that names `sys.modules` still takes about twice as long to launch as in c052d20, if the script has many modules.

**Test.** `test_a_set_up_function_may_read_a_data_array_without_attributes`.
