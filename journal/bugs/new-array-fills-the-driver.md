# An array for a field that cannot fit fills the driver (open)

Reports: rest of constant field.

**How it showed.** In [the sixteenth audit](../audits.md#the-sixteenth-audit), a field of 8 GiB began as one repeated row, on workers of 200 MiB. The driver grew past 2 GB, and had shown no refusal.

**Cause.** `_pieces` builds every tile's bytes first, and waits for a refusal only if the field begins as a number.

**Fix.** None was tried.

**Test.** `driver/array_that_cannot_fit_fills_the_driver.py` among the known issues.
