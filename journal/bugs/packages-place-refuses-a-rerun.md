# A job that used NetCDF was refused after an upgrade

**Found by** an independent tester (a model), on upgrades.

**How it showed.** The unchanged script was told that its kernels had other code or settings. So was a rerun that had inherited `HDF5_PLUGIN_PATH`, which a tester of backups had found.

**Cause.** Importing netCDF4 points that variable into its own folder, unless it is set. The script's changes to variables are a part of its kernels' fingerprints, and the new release lay in another folder.

**Fix.** A variable that points into an installed package is compared as the job's first driver had it. For a job of 9819ecfa, that value is read from its logged kernels. Python kernels get the present place.

**Test.** `test_a_rerun_may_have_its_packages_elsewhere` and the next, in `python/tests/test_resumed_outputs.py`. No stored cluster covers the reading of an earlier job's value; the tester's script was run against both releases.
