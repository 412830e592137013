# An output that came before the first labelled array was upside down

**Found by** an independent tester (a model), on labelled data.

**How it showed.** Its `coords` ascended, and the file that the loop read descended.

**Cause.** They were compared only with what the grid knew at that moment.

**Fix.** They leave [an assumption](../assumed-coordinates.md) in the grid.

**Cost.** None.

**Test.** `test_an_output_has_the_right_labels` in `python/tests/test_generated_labels.py`.
