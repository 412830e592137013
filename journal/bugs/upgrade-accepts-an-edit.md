# After an upgrade, a rerun with an edited parameter was accepted

Found by an independent tester (a model), on the operator's tools.

**How it showed.** It gave the answer of neither script.

**Cause.** The fingerprints of 2c8e4fa were left uncompared, and nobody was told.

**Fix.** They are compared, so a driver that repeats such Python launches is refused, unless the log holds its script or the user gives `--same-script`.

**Not built.** An old fingerprint is a digest of every object that the old pickler visited, so to compute it takes that pickler. The first logged image could be compared instead, but that misses arguments and later changes. So `--same-script` with an edited script still gives a mixed answer.

**Cost.** An upgrade step for scripts that are run by hand.

**Test.** `python/tests/test_upgrades.py`, on stored clusters of 2c8e4fa and 9819ecfa.
