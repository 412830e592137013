# An earlier release's export lent one output's record or sums to another

Reports: none. It is what remained of saved 2 and grids 5.

**How it showed.** An export from before manifests, with no declared state, was resumed with two outputs swapped, or with a mean dropped. One output showed the other's record, and the job exited with 0. With declared state, renaming the folders had the same effect, or was refused.

**Cause.** Such an export knows outputs by position, and their stores do not say which they had.

**Fix.** Each position's staged record is assembled, and compared with the store's files. That usually settles it. It also refuses a store in which another run of that release has changed the record. Otherwise outputs are taken in their order, so an unchanged script always carries on. Just before the export is loaded, the script's own count of records and sum of weights are compared with each position's, and it is refused if they point to another, or if it may have dropped this one.

What [remained](saved-2-old-outputs-that-agree.md) were swapped outputs that agree in all of this: their last records, if any, are not both staged and on disk, and they have the same counts and weights. An export that holds a part of an iteration gets only the first comparison. The fingerprints of the record would tell more, but they also differ for an unchanged script, so refusing by them would leave no way on.

A store of that release with NaN for a `_FillValue` was also refused, since its array was taken for one that the user had added.

**Cost.** The driver reads about one record for each output, in the first resume from such an export.

**Test.** `test_like_outputs_from_before_manifests_*`, `test_a_mean_from_before_manifests_*`, `test_outputs_from_before_manifests_keep_their_order_*` and `test_a_store_from_before_manifests_*`, in `python/tests/test_output_owners.py`.
