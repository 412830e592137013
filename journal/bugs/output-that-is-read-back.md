# A rerun or a resume finds later records in its own output

**Found by** an independent tester (a model), on outputs. **It is open, and two attempts failed.**

**How it showed.** A script flushed its output and read the newest record back. Run again, it got the last record of its earlier run at every step. In a resume, that changed the final field.

**Cause.** Outputs are exempt from the checks of reruns, and records that were shown stay shown.

| Option | Objection |
|---|---|
| Refuse a read while the output is ahead of the script | A read by index or by time opens the same files. It is right today, and its job could never be run again |
| Withdraw the later records | A rerun does not compute them again |
| Have `output.path` name a shortened view | A script that derives other names from it would write into the view, and one that spells the path out would miss it |
| Send the script's reads to such a view | It would be right. But under plain `python` a read cannot be redirected, and NetCDF needs a copy of the file for each step |

**The attempt.** The last option was built as a prototype within the driver's process, with no copies. It wrapped Zarr's `LocalStore.get` to shorten the arrays' shapes, and `netCDF4.Dataset` to open a private mapping with a lower count of records. A rerun then read its output after the first of two steps:

| Reader | Records, where the first run found one |
|---|---|
| xarray, on a Zarr store | 1 |
| `Dataset`, imported by name before the wrapping | 2 |
| A pattern over monthly NetCDF files | 2 files |
| A program that the script starts | 2 |

xarray's NetCDF reader failed on the wrapper, which was no class; that could be mended. The last two rows cannot be mended within the process. The prototype was not kept: it patches two libraries, and a script's own reads would disagree with its programs'. A whole fix needs the preloaded library to redirect reads and listings, which was not tried.

**The second attempt** had `flush` shorten the arrays' shapes in the store itself, and keep the later shards. Every reader of a Zarr store, programs included, would then agree, and a rerun read 1 and 2 records where the first run had.
But readers outside the script see the same. A run had shown five records; its rerun was killed after the second `flush`, and the store was left showing two. That takes back committed records in every rerun of any script that flushes, which the promises forbid.
It also did nothing for NetCDF, whose rerun still read five, and where later months' files would have to vanish. So the view must be the script's own.

**Test.** `test_a_rerun_reads_back_only_the_records_that_it_has_come_to` in `python/tests/test_open_bugs_of_outputs.py` is expected to fail.
