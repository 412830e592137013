# A new process wrote a file's header again

Reports: repeated header.

**How it showed.** A cached function opened a file with `"w"`, and wrote a header. After a worker was killed, the file held `header 0 1 2 header 3`.

**Cause.** A new process calls that function again, and [goes on at the file's end](new-kept-open-file-emptied-or-doubled.md).

**Fix.** If every call of the function opens the file, plain Python would either not have made that call, or have emptied the file first. Both leave one header, at the start. So text that is written to the file before the function returns is left out, as long as it only repeats how the file begins (`_hosting/headers.py`). If it turns out to differ, all of it is written.

**Cost.** A new process searches its heap once for each such file.

**What remains.** A header that differs, as by a time; one in a binary file; and one in a file that is opened under a condition, or by a generator, a helper, a set-up function or the kernel itself (`testing/known_issues/engine/new_process_repeats_a_files_header.py`). No fix was tried for those, since leaving out too much would damage a file.
A compressor's header must come again for its new stream, and a kernel's own first line can equal the file's.

**Test.** `test_a_new_process_does_not_repeat_a_header` and the next, in `python/tests/test_open_files.py`.
