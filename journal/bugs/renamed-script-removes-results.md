# A plain rerun removed its job's results after a rename or an upgrade

**Found by** independent testers (models), on the files of drivers and on the operator's tools.

**How it showed.** Under plain `python`, a script cleared its results before it was refused, if it had another name, or if commit 82057b98 had begun its job.

**Cause.** The note of an unended job was found by the script's path. And [an earlier fix](plain-rerun-with-other-arguments.md) had given notes other names, so that those of 82057b98 were not found.

**Fix.** A note also gives its working directory, its script's path and a hash of the text. A script takes those of its folder whose script is gone, or had the same text. It looks for the earlier name too.

**What remains.** A copy that is edited, while the original stays, looks like another script, which may be meant to clear those results. A run from another folder finds no note. Neither says which job it drives until the harm is done.

**Test.** `test_so_does_one_under_another_name` and `test_so_does_one_that_an_earlier_release_has_noted`, in `python/tests/test_cleared_results.py`.
