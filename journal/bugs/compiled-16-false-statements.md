# The documents made false or stale statements

Reports: compiled 16.

**How it showed.** They said that no soak had run, that promise 9 had one exception, and that `make test` ran everything. Some figures named no commit, were of an earlier model, or had no raw runs. No page said how to use Rust kernels.

**Cause.** The pages were not read again when the code and the results changed.

**Fix.** Each statement is corrected. Figures without runs are withdrawn, and the rest name their commits. The history of audits moved to [the journal](../audits.md).

**Test.** None can judge prose. `python/tests/test_documents.py` checks the links and the examples.
