# An array for a field that could not fit filled the driver

Reports: rest of constant field.

**How it showed.** In [the sixteenth audit](../audits.md#the-sixteenth-audit), a field of 8 GiB began as one repeated row, on workers of 200 MiB. The driver grew past 2 GB, and had shown no refusal.

**Cause.** `_pieces` built every tile's bytes first, and waited for a refusal only if the field began as a number. An array of another type was converted even earlier.

**Fix.** Before it checks, converts or copies an array for over 256 MiB of a field, the driver waits for what it has issued, and so hears a refusal. That wait cuts no block, so records are as they were.

**Cost.** That wait, at each such upload. If so large an array has integers that the field would round, the error now comes after the field is declared.

**Test.** `test_nor_does_an_array` in `python/tests/test_memory.py`.
