# A refused resume had already cut a NetCDF file back

**Found by** an independent tester (a model), on backups.

**How it showed.** `NAME.nc.stencil` came from an older backup than the file. The resume was refused, but the file had lost every later record.

**Cause.** A takeover cut the files to the manifest's count, as it must after a withdrawal that was interrupted.

**Fix.** A withdrawal leaves a mark until the files are cut. Without one, a file with more records is refused before anything changes, unless the resume writes those again.

**Cost.** None.

**Test.** `test_a_backup_that_is_not_whole_is_refused_and_left_as_it_is` in `python/tests/test_resumed_outputs.py`.
