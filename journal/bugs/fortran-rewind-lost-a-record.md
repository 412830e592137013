# A Fortran file that was rewound lost its record

**Who found it.** An independent tester (a model), on users' files.

**How it showed.** With no fault, `position="append"`, `rewind` and `write` left the records 0, 7, 8 for 6, 7, 8.

**Cause.** Stencil makes such a unit really append, until it seeks back. gfortran does not seek to offset 0 of a new descriptor, since that is where it is.

**Fix.** A first write from before the file's end also ends appending. That covers `pos=` too, and replaces no further function of gfortran's.

**Cost.** One `lseek` for each opening.

**Test.** `test_a_fortran_file_may_be_opened_to_append_and_then_rewound` in `python/tests/test_rollback_of_files.py`.
