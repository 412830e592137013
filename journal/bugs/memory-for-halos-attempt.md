# Halos and a save pass the bound on memory

**Found by** an independent tester (a model), on workers' memory.

**How it showed.** Ten deep fields on small tiles took a saving worker beyond the 825 MiB that the documents allow.

**Cause.** The bound leaves room for a save's copy of the state, and none for halos in transit.

**An attempt that failed.** A partition holds a field's old halos until the next ones come. Freeing them as soon as the field is written gave peaks of 818, 853 and 859 MiB, against 848 without it, so it was not kept. Each run stopped once it was over the bound. One set of halos must exist in any case, unless readers on the same worker copy straight from their neighbours. That was not built.

**Test.** `testing/known_issues/operations/halos_and_a_save_pass_the_bound.py`, which is expected to fail.
