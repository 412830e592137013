# A short trial from an export cut a finished run's output

Found by an independent reviewer (a model), in the documents' caveats.

**How it showed.** A run finished with 100 records. A trial of 40 steps from its export, under another name, left 40.

**Cause.** A resume took every record after its export for the leftovers of a crash.

**Fix.** The manifest says how many records a job had when it finished. No other job withdraws one without `overwrite=True`: it fails at the first record that differs, or at its end.
Until it has got beyond them, it also leaves the store's attributes and coordinates, so a refused trial does not put its parameters on the run's results. An earlier release's store counts as finished if it has no workspace.

Refusing at `job.output` would be sooner, but it would refuse a run that is extended from its last export.

**What remains.** A run that was cancelled or has crashed has not finished, so its later records are replaced as before. A trial that is only shorter is refused after it has run.

**Test.** `python/tests/test_finished_outputs.py`.
