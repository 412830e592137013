# An empty last axis panicked on a fold

Reports: grids 20.

**How it showed.** A field with `extra=(0,)` crashed its workers at its first halo.

**Cause.** `Image::write` cut its rows into cells of no bytes.

**Fix.** It returns at once, since there is nothing to write.

**Test.** `test_a_field_with_no_tracers_has_halos_across_the_fold` in `python/tests/test_fold.py`.
