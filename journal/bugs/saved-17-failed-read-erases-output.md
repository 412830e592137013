# One failed read erased a resumed job's output

Reports: saved 17.

**How it showed.** A read of `zarr.json` failed once with ESTALE. With `overwrite=True`, the job deleted its own earlier records.

**Cause.** Every error meant that the store had no owner.

**Fix.** Any error but a missing file is reported. With no manifest nothing is listed, so nothing is deleted even then.

**Cost.** A store whose root is damaged or deleted must be removed by hand.

**Test.** `test_a_failed_read_deletes_nothing`, in `python/tests/test_output_owners.py`.
