# Halos and a save pass the bound on memory

**Found by** an independent tester (a model), on workers' memory.

**How it showed.** Ten deep fields on small tiles took a saving worker beyond the 825 MiB that the documents allow.

**Cause.** The bound leaves room for a save's copy of the state, and none for halos in transit.

**An attempt that failed.** A partition holds a field's old halos until the next ones come. Freeing them as soon as the field is written gave peaks of 818, 853 and 859 MiB, against 848 without it, so it was not kept. Each run stopped once it was over the bound. One set of halos must exist in any case, unless readers on the same worker copy straight from their neighbours. That was not built.

**Fix.** It has two parts. Old halos are freed as in that attempt, so that one set exists in place of two. And if that set exceeds a fifth of the state, the worker sends its checkpoint at full speed,
and begins no further order until the excess has been sent. Those fields are then never copied. The same job peaked at 782 MiB, in one run of three saves.

**A wrong guess.** That run was lucky. Over nine saves the job reached 861 MiB, against 971 with neither part. Before any save it takes 610 MiB for 330 of state, so its halos still cost about twice their size. We did not find where.
Wide halos now count twice, and two such runs peaked at 778 and 782 MiB. Halos of under a fifth of the state still cause no pause, and were not measured.

**Cost.** Such a job pauses at each checkpoint, here for about half of the time that sending takes. Each checkpoint also costs a worker one look at the size of each field of each partition.

**What remains.** The pause ends after 10 s, or 5 s in which the save sends nothing, since [a bad store must not hold the job](slow-store-holds-wide-halos.md). The bound can then be passed. Halos are sized by margins, so those of plain arrays and lists are not counted.
A task that reads whole arrays of eight neighbours on other workers needs nine times its state, whatever the worker does.

**Test.** `test_wide_halos_and_a_save_together_keep_the_bound` in `python/tests/test_memory.py`, and those of `worker/src/engine/run/headroom.rs`.
`operations/halos_of_arrays_pass_the_bound`, among the known issues, shows what remains.
