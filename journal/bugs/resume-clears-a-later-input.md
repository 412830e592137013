# A resume lost an input that its set-up cleared and a skipped step had made

Found by an independent tester (a model), on a record of clients' requests.

**How it showed.** It gave 132 to 158 for 230, with a Zarr array, a flag file, a listed folder or a staged one.

**Cause.** Points followed only the paths that were files as the loop began.

**Fix.** Points name the paths that the loop has changed. They hold the small ones that tasks read, or that lie where the set-up resets something. A resume puts those back, and is refused if its set-up has cleared another.

**What remains.** For a file that the point cannot hold, the refusal comes after the set-up has removed it. A rerun is stopped before, but an export does not carry the list of protected results.

**Cost.** Up to 1,024 names and 128 KiB more in each point.

**Test.** `test_a_resume_has_the_input_that_its_loop_had_changed` in `python/tests/test_skipped_effects.py`.
