# A resumed job empties a file that had stayed open

Reports: rest of engine 3. It is still open.

**How it shows.** A kernel keeps a file open that it has opened with `"w"`. Its job is exported after three steps, and resumed. The job succeeds, and the file lacks those steps.

**Cause.** [The file's mark](engine-3-buffers-of-libraries.md) names a job, and a resume makes a new one.

**Tried, and undone.** Kernels were told which job wrote the export, and at which iteration, and the resumed job took that job's mark over and went on at the file's end. That mended plain lines, but turned well-formed files that lack steps into wrong ones:

- A header that is written on opening came again in the middle. A binary file of 77, 0, 1, 2 went on with 77, 3, 4, 5, and a file of `wave` showed none of the resumed steps.
- If the first job had gone beyond its export, and the resumed one had another rate, the file had both jobs' values for the same steps.
- A reference run that rewrote the file in between left the mark, so the resumed job went on after that run's lines.

A fix would need the export to hold the file's length and checksum, and could still not tell a header from a step's data.

**Test.** `testing/known_issues/grids/resume_empties_a_file_that_stays_open.py`, which is expected to fail.
