# A rerun listed the files of the next launch

**Who found it.** An independent tester (a model), on files.

**How it showed.** It counted 138 files for 135.

**Cause.** A script may look at later files as it starts, and that was taken to last until its first launch. A driver that had skipped steps had made none.

**Fix.** To skip steps ends the start too, so the rerun is refused as one with no state is.

**Test.** `test_its_first_listing_may_not_show_the_next_launchs_files` in `python/tests/test_repeated_steps.py`.
