# The tests' Slurm could not start, since its port was taken

**How it showed.** In one run of CI, `slurmctld` ended with "Address already in use", before any test.

**Cause.** Its ports came from `stencil free-port`, which does not hold them. The clusters of other tests choose from the same range, and Slurm listens on every address. We did not see which process took the port.

**Fix.** Slurm's five ports lie below that range, and below the kernel's own.

**Cost.** None.

**Test.** `deploy/slurm/test.sh`, which CI runs beside the known issues. No test forces the collision.
