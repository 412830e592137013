# A field that began as a number filled the driver

Reports: constant field.

**How it showed.** `grid.field("u", 1.0)` on a grid that could not fit took all of the driver's memory, and the refusal was never shown.

**Cause.** The driver built the bytes of every tile before it sent any.

**Fix.** Tiles of one size share their bytes. If those still take over 256 MiB, the driver first waits for the job, and so hears a refusal.

**Cost.** That one wait.

**Test.** `test_a_number_for_a_field_that_cannot_fit_does_not_fill_the_driver` in `python/tests/test_memory.py`.
