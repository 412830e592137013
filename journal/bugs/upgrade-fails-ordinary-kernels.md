# An upgrade from 2c8e4fa failed jobs that read NetCDF or captured a dataclass

**Found by** an independent tester (a model), on upgrades.

**How it showed.** The replay failed, and asked for an export and a resume.

**Cause.** The reader of that release's images refused all variables and all constants that are compared by identity. Importing netCDF4 sets a variable, and a dataclass can hold such a constant.

**Fix.** It applies the variables that a kernel names, and restores those constants.

**Test.** None is automatic, since the stored cluster has no such job. The tester's scripts were run against that release.
