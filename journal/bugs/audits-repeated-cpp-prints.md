# Audits repeated what C++ streams printed

**Who found it.** An independent tester (a model), on users' files.

**How it showed.** Ten tasks printed 18 lines through `std::cout`.

**Cause.** A muted copy of a library had its own `stdout`, but the C++ library's streams have the real one.

**Fix.** Such a copy gets a stream that discards its text, for `cout`, `cerr` and `clog`. It has a real buffer, since a kernel may test the stream's state.

**Cost.** None.

**What remains.** Wide streams, and what a system library prints.

**Test.** `test_an_audit_prints_nothing_through_the_streams_of_cpp` in `python/tests/test_rollback_of_files.py`.
