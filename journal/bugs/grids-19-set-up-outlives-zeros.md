# A field that was never written kept the set-up's values on a resume

Reports: grids 19.

**How it showed.** Two fields were zero in the export, and resumed as 0 and 7.

**Cause.** Only fields with stored data were loaded.

**Fix.** The loader also clears such a field, if the new set-up has written it. Others stay unwritten, so they cost checkpoints nothing and do not bind the tiles.

**Cost.** None.

**Test.** `test_fields_that_were_never_written_replace_those_of_the_set_up` in `python/tests/test_edited_resumes.py`.
