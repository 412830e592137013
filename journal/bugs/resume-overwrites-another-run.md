# A resume deleted another run's output

**Found by** an independent tester (a model), on labelled data.

**How it showed.** A fresh run had replaced the exported job's output. A resume with a `State` and `overwrite=True` deleted that, and began one that lacked the first records.

**Cause.** Only a driver that repeats a record was kept from overwriting, and a set-up repeats none.

**Fix.** An export says where its outputs were. A resume does not replace a store in such a place, nor one of the same name that may be its copy. With an earlier export it replaces only a store whose records are all later. Nothing is replaced until the export is loaded.

**Cost.** None.

**Test.** `test_a_resume_does_not_overwrite_the_run_that_has_replaced_its_output` in `python/tests/test_resumed_outputs.py`.
