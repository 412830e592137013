# A resume could not tell graphs apart if its export lay beyond its restart point

**Found by** the project's tests.

**How it showed.** A test failed under load: its sound resume was refused.

**Cause.** The graphs of such a point were described without their labels. On an idle host, that test's point lay just at its export.

**Fix.** The resume takes the labels from the checkpoint's graphs, which have the same ids.

**Test.** `test_so_they_do_if_the_export_lies_beyond_its_point`, in `python/tests/test_resumed_empty_graphs.py`.
