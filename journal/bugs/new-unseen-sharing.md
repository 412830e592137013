# Some sharing was neither restored nor seen (narrowed)

Reports: unseen sharing.

**How it showed.** A driver that had skipped steps wrote to an array, and a view of it in the `State` stayed as it was. The array was read-only until then, or only a cached function held it, or the view lay under the key `0.5` as the loop began.

**Cause.** Read-only arrays had no paths, views were looked for only where a path leads, and the cache of a function is not looked into.

**Fix.** Views are looked for in sets and under any key, in a second walk, so that a large set hides no other view. A read-only array that owns its memory is tied like [a fill value](new-withheld-points.md), if its path is sure. Otherwise the state gets a copy, as before, so no point is withheld for it. Masks that arithmetic shares were tied with those.

**Tried and failed.** The check for copies was made to look into caches. That gave the report's script the right answer, by making no restart points. But it also took them from a loop that only reads `state.wind = load(month)`, which is common, and is right today.
The two loops are the same up to a write that comes after the point, when the record that would repeat the steps is gone. So a check at the point must break either the promise that steps are skipped, or the tie.
Two ways to restore the tie were not tried, since each spoils a script that is right today. Calling the function again repeats its effects, such as taking the next file from a queue. Putting the saved array in the cache hides an edit of the loader or of its file from a resumed job.

**What remains.** Caches, as above. No fix was tried for a library's object that holds no array, a read-only array to which no sure path leads, or such sharing in the first state, whose point cannot be withheld.

**Cost.** If a kernel captures a view of a small read-only array whose other items differ in the new driver, the rerun is refused, as with a writable one. A driver says so if such an array no longer has the saved items.

**Test.** The forms `locked`, `depth` and `beside a set` of `test_steps_are_skipped_and_what_is_shared_stays_so`, in `python/tests/test_restart.py`.
