# Choosing one of a package's presets, or adding a hook, gave a wrong answer

Reports: found in the review of driver 6.

**How it showed.** After `ocean.body = ocean.mars`, tasks used the earth. After `ocean.HOOKS["ice"] = Ice()`, or an append of something that cannot be pickled, they ran without it.

**Cause.** A host copied a record into the object that the variable held, which was also the earlier preset. And only assignments to attributes counted as the script's.

**Fix.** Names that share a record in the driver share one in the host, and names that do not, do not. Nor do two names share a dictionary, a list or a set in the host if theirs differ in the driver. An entry that the script stores under a literal key is sent, in the dictionary's order. If that, or a list that the script appends to, cannot be pickled, its use fails the job and names `job.setup`.

**Test.** `test_a_packages_own_objects_can_be_chosen_and_added` and the two that follow it in `python/tests/test_installed.py`.
