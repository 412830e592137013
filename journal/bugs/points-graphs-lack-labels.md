# A resume could not tell graphs apart if its export lay beyond its restart point

**Found by** the project's tests.

**How it showed.** A test failed under load: its sound resume was refused.

**Cause.** The graphs of such a point were described without their labels. On an idle host, that test's point lay just at its export.

**Fix.** The resume takes the labels from the checkpoint's graphs, which have the same ids.

**What remains.** Such a resume is still refused if the script has a new field. The tests of graphs now say where their points lie, so that the load does not decide.

**Test.** `test_so_is_one_whose_like_was_dropped`, in `python/tests/test_resumed_empty_graphs.py`. The expected failure there shows the rest.
