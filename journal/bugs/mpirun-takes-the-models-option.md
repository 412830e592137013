# `stencil mpirun` took its program's `--config` for its own

**Found by:** an independent tester (a model), on MPI programs.

**How it showed:** `stencil mpirun ./model --config model.toml` read the model's file as Stencil's.

**Cause:** The file of defaults was looked for among all words, before parsing.

**Fix:** A lenient first parse finds the words that belong to the program, or to the compiler, and those are left out.

**Cost:** None.

**Test:** `test_the_words_after_the_program_are_its_own`, in `python/tests/test_mpi_builds.py`.
