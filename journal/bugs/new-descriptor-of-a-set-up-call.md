# Hosts got the driver's descriptor for a file that a set-up call opened

Reports: found in the review of driver 5.

**How it showed.** A set-up function kept the result of `os.open`. Tasks then read some other file, or failed.

**Cause.** The fix of driver 5 put the driver's number back, since it was no address.

**Fix.** A variable keeps the host's number if both that and the driver's are descriptors that the call opened.

A descriptor counts as new also if it has the number of one that was closed during the call, as by the garbage collector. That was missed at first (`test_nor_is_it_missed_for_having_the_number_of_a_closed_one`).

**Test.** `test_each_process_keeps_the_descriptor_that_its_set_up_call_opened` in `python/tests/test_contract.py`.
