# A resume lost an input that its set-up cleared and a skipped step had made

Found by an independent tester (a model), on a record of clients' requests.

**How it showed.** It gave 132 to 158 for 230, with a Zarr array, a flag file, a listed folder or a staged one.

**Cause.** Points followed only the paths that were files as the loop began.

**Fix.** Points name the paths that the loop has changed. They hold the small ones that tasks read, or that lie where the set-up resets something. A resume puts those back. It keeps a hard link to each file that its set-up removes, and so can bring back the others too.

**What remains.** A submitted resume keeps no links, so it is refused only after its set-up has removed a large result. An export does not carry the list of results that protects a rerun.

**Cost.** Up to 1,024 names and 128 KiB more in each point.

**Test.** `test_a_resume_has_the_input_that_its_loop_had_changed` in `python/tests/test_skipped_effects.py`.
