# After an upgrade, an unchanged C or Fortran job was refused

Found by an independent tester (a model), on the operator's tools.

**How it showed.** A submitted job failed with "its kernels have other code or settings".

**Cause.** `stencil.build` had come to make other bytes of the same source.

**Fix.** If a rerun's library is not the job's, its sources are compiled as 2c8e4fa did. If that gives the logged machine code, the job keeps its own library. An edited source is still refused.

**Cost.** One more compilation when a rerun brings another library. A source that 9819ecfa compiled to other code than this release does needs an export and a resume.

**Test.** `python/tests/test_upgrades.py`, on stored clusters of 2c8e4fa and 9819ecfa.
