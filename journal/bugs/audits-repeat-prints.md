# Audits repeated some prints

**Found by** an independent reviewer (a model), from the limits in the documents.

**How it showed.** Three tasks that wrote to `std::wcout` and called `perror` printed seven lines of each.

**Cause.** A muted copy was relinked only to silent narrow streams and `printf`.

**Fix, in part.** It gets silent wide streams too, and `perror`, `wprintf`, `warn` and their relatives. If it opens `/dev/stdout` or `/dev/stderr`, it gets `/dev/null`.

**What remains.** An installed library is loaded once for all copies, so it cannot be relinked for one. Its descriptors belong to the whole worker: pointing them elsewhere during an audit would lose what other cores print.

**Test.** `test_an_audit_repeats_no_wide_print` in `python/tests/test_later_copies.py`. `testing/known_issues/compiled/audit_repeats_a_system_print.py` shows the rest.
