# A power cut emptied a driver's marks

**Who found it.** An independent tester (a model), on power cuts.

**How it showed.** A rerun read an input that its earlier run had replaced, and gave 130 for 110.

**Cause.** Marks were not synced, and a short one counted as none.

**Fix.** A mark has a checksum, and is on disk before its change. One that cannot be read stands for an unknown change, so the rerun is refused. Every update is synced, and not only the first, since a rerun that skips steps needs the moment of the last change.

**Cost.** [The syncs](../syncing-files-of-tasks.md).

**Test.** `test_a_rerun_knows_that_its_input_was_replaced` in `python/root_tests/test_power_cuts_of_tasks.py`.
