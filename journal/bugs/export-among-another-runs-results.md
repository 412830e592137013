# An export claimed the inputs of another run whose results had the same names

**Found by** an independent tester (a model), on the fixes for moved exports.

**How it showed.** An export was copied alone into another experiment's folder. Its resume failed over that one's input, if one result there had the same bytes, or if the first folder had been moved away. Before exports followed their files, it gave the right answer.

**Cause.** Any one result was taken as proof that the whole folder had come along.

**Fix.** Up to 16 of the results that were written once are compared. If most of those in the new place differ both from the export's and from the first folder's, the inputs are not followed. The results still are, since to protect them loses nothing.

**What remains.** Another experiment whose results there are mostly the same bytes cannot be told from a copy with a changed input, and is refused.

**Test.** `test_another_experiment_keeps_its_inputs` in `python/tests/test_copied_folders.py`.
