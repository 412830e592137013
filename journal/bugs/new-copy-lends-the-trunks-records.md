# A copy of an output passed one run's records off as its branch's

Reports: none. A review of the fix to saved 16 found it.

**How it showed.** An output was copied just after a job had been resumed in it from an early export. A later export of that job was resumed in the copy. It took the first run's records for the branch's, with no error.

**Cause.** Until a resumed job writes, the manifest says that its records are its parent's. That had no bound, and stayed so in the copy.

**Fix.** The manifest also has the iteration at which the two parted, and a parent's record from then on is never counted. If that export held a part of an iteration, the bound is that iteration's end.

**Cost.** One more number for each job in the manifest.

**Test.** `test_a_copy_from_before_a_branch_wrote_does_not_lend_it_the_trunks_records`, in `python/tests/test_output_owners.py`.
