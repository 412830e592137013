# A repeated set-up call read a file that had changed

Reports: rest of driver 2.

**How it showed.** A C set-up call read a rate from a file, which the script changed after `job.wait()`. A new worker made the call again and read the new rate. The exit code was 0.
By reading, a library that used only `system` or `scandir` did not count as reading files, so a wait saved nothing.

**Cause.** Set-up calls are made again for as long as the job lasts, so no checkpoint frees their files.

**Fix.** At the first wait after such a call, the driver ships the small files that the library names, and checksums of the others beside them (`_shipping/kept_files.py`). These are pieces of the job's code, so they outlive the driver and change no record.
A repeated call, or `stencil_init`, is given the old contents by the replacements of `open`, `fopen` and the methods that open C++ streams (`native/kept.rs`, `native/streams.rs`). Of a file that has only grown, it gets the old part. If it reads a changed file that has only a checksum, the job fails and names it.
That is waived for a call whose function is called again later, as one that loads each step's forcing is, and for an audit that gives the same results. More functions now count as reading files.

**Cost.** Up to 16 MiB in the job. At that wait the driver reads up to 256 KiB of each of a folder's first 1,000 files. A job can fail by name although the rewriting of such a file made no difference to the call (*rewritten set-up file*). Without the old contents, nothing can show that: a call that parses a file's first line and one that parses its second both `read` its first 4 KiB, and if the second line has changed, only one may go on. To keep larger files would only move the limit, and was not tried.

**Tried for that, and undone.** The first 256 KiB of a large file were kept. The call was given those with a hole after them, and the job failed by name if the page cache showed that it had read the hole.
The case `harmless` then held, and a call that read the last line still failed by name. But the call has run on zeros by then. One that aborts on them rolled the job back again and again, and the file was not named.
One that drops the file from the cache after reading it, as a lack of memory also could, gave a wrong answer with no error. Both fail by name today.

**What remains.** Reads through an installed library or another program pass no replacement. Failing whenever a named file has changed would refuse every library whose kernels read changing forcing.
Nor is a change noticed in a file that was absent, in a folder that the library does not name, or between the pages of a checksum.

**Tried, and undone.** A repeated call was told that a file is absent if its library names it and its folder's list lacks it. That mended the case `absent`. But it failed a job whose set-up has a program make a file, reads it, and removes it, which is right today.
Checksums were made to cover whole files. The case `between` then failed by name. But so did a job whose set-up reads the head of a large file in which the driver changes a later record, which is right today.
To hide only the files that the driver is heard to create was not tried: it needs another kind of piece, and cannot tell them from files that something else had removed.

**Test.** `test_a_set_up_call_that_is_made_again_finds_its_files_as_they_were`, the two tests after it, and `test_a_set_up_call_may_read_a_stream_or_a_log_that_grows`, in `python/tests/test_input_files.py`.
