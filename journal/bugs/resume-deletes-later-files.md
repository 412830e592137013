# A resume deleted later NetCDF files if one had been moved away

**Found by** an independent tester (a model), on labelled data.

**How it showed.** February's file was archived, and a resume from January deleted March, April and May.

**Cause.** A record that could not be read counted as one that differs, so it and all later ones were withdrawn.

**Fix.** The store keeps a digest of each record, and compares with that if the file is gone. With neither, the resume stops and deletes nothing.

**Cost.** One SHA-256 of each record in the driver, and one more small synced file.

**Test.** `test_complete_files_may_be_moved_or_compressed_before_a_resume` in `python/tests/test_resumed_outputs.py`.
