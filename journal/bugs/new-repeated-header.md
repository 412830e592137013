# A new process writes a file's header again

Reports: repeated header. It is still open.

**How it shows.** A cached function opens a file with `"w"`, and writes a header. After a worker is killed, the file holds `header 0 1 2 header 3`.

**Cause.** A new process calls that function again, and [goes on at the file's end](new-kept-open-file-emptied-or-doubled.md).

**Tried, and undone.** If every call of a cached function opened the file, the text that it wrote there was left out, as long as that only repeated how the file began. The case held, but other scripts lost data, with no error:

- A function noted `file.tell()` and wrote `steps: ?`, which the last task filled in. In a new process that offset is the file's end. With no second header there, the count overwrote the next rows.
- A function that is cached for each section opened the file with `"a" if opened else "w"`, and wrote `section`. A new process chose `"w"`, and lost a line that plain Python writes. That file is right today.

Its time was also quadratic: 26 s for a header of 20,000 lines. That could be mended, but a host cannot know what a script does with an offset, or why it chose a mode. A repeated header loses nothing, so it is the lesser harm.

**Test.** `testing/known_issues/engine/new_process_repeats_a_files_header.py`, which is expected to fail.
