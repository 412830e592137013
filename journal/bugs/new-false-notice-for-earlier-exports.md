# Resuming an earlier version's export said that every Python kernel had changed

Reports: found in the review of driver 6.

**How it showed.** The unchanged script was told that each kernel "has other code, or captures other data".

**Cause.** An export holds hashes of pickled kernels, and their form has changed.

**Fix.** For such an export, the driver says once that it cannot tell. Native kernels are still compared.

At first that held only for an export whose folder had been renamed, since the usual name gave it the id by which later versions were known. They are now known by their author. And within one version, a kernel that captured a mapped file was always said to differ, because of a random number in its image. That is now a parameter.

An earlier export with no declared state was also told that its launches differ, if its kernels captured objects of xarray or views of scratch, whose fingerprints are now made in another way. If the script has Python kernels, the notice now gives the iteration and both possible causes. The cost is that a real edit gets that notice too.

The notice came back for exports of 907e83f9 when kernels began to carry probes. It was never a refusal, since fingerprints leave those out. An export now marks each hash of a Python kernel with the way in which it was pickled, and one without the present mark cannot be compared.
The cost is that an edited kernel is not named in the resume of such an export, and that earlier versions say of a newer export that every Python kernel differs.

Open NetCDF datasets [had a false notice of their own](new-dataset-notice.md).

**Test.** `test_an_earlier_versions_export_does_not_say_that_the_same_script_differs` and the three that follow it in `python/tests/test_exports.py`, and `test_nor_is_one_that_reads_a_mapped_file` in `test_caches.py`.
