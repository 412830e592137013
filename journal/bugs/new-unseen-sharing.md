# Some sharing was neither restored nor seen (narrowed)

Reports: unseen sharing.

**How it showed.** A driver that had skipped steps wrote to an array, and a view of it in the `State` stayed as it was. The array was read-only until then, or only a cached function held it, or the view lay under the key `0.5` as the loop began.

**Cause.** Read-only arrays had no paths, views were looked for only where a path leads, and the cache of a function is not looked into.

**Fix.** Views are looked for in sets and under any key, in a second walk, so that a large set hides no other view. A read-only array that owns its memory is tied like [a fill value](new-withheld-points.md), if its path is sure. Masks that arithmetic shares were tied with those.

**A second fix.** Three more things came back as copies: a library's object that holds no array, such as an `array.array`; a read-only array with no sure path; and what the first state shares in a set or under such a key.
The first two are now found in a new driver by a sure path, or else by their contents among all that the script reaches, closures included. Contents serve only for an array, a callable object, or the only object of its kind. So is a list of the script's in an object with slots, a `partial` or xarray's attributes.
The state gets the new driver's own if that is equal to the saved one, and otherwise the saved one, with a notice. If neither way tells the object from others, the point is withheld. A library's object that is hashed by its value, such as a path or a date, is taken to be immutable, as are JAX's arrays and pandas' indexes.
The first point cannot be withheld. There a new driver keeps its own objects in sets and under any key, if they are equal.

**Tried and failed.** The check for copies was made to look into caches. That gave the report's script the right answer, by making no restart points. But it also took them from a loop that only reads `state.wind = load(month)`, which is common, and is right today.
The two loops are the same up to a write that comes after the point, when the record that would repeat the steps is gone. So a check at the point must break either the promise that steps are skipped, or the tie.
Two ways to restore the tie were not tried, since each spoils a script that is right today. Calling the function again repeats its effects, such as taking the next file from a queue. Putting the saved array in the cache hides an edit of the loader or of its file from a resumed job.

At first contents served for every library's object. After an edit that shifted a list of them, the state was tied to the neighbour, where a copy had been right (`test_nor_is_one_that_has_anothers_old_contents`).
The same happened to read-only arrays, callable objects and attributes of data. Contents now serve only if all objects of that class and size hold what they did; otherwise the state gets the saved copy, as it always had, with a notice.
Equal members of a set in the first state were numbered in the set's order. That order follows their addresses, so a new driver gave the state the wrong one where it also held one of them by name. `test_nor_are_equal_members_of_its_set_exchanged` keeps that out.

**What remains.** Caches, and such equal members or keys, which are copied as before.
If an edit exchanges the contents of two read-only arrays or callable objects in a list, or of the data whose attribute is shared, the state follows the contents, as it does for writable arrays (*ties after an edit*). So it does if a set's order gives them to each other.
That is new, and is wrong if the script later writes to the other object. But `[a, b]` becoming `[b, a]` looks the same to a new driver whether the skipped steps took the first item or took `a`, and those need opposite ties.
The fix is kept because a copy was worse: it missed every later write to the shared object, with no edit at all.

**Cost.** If a kernel captures a view of a small read-only array whose other items differ in the new driver, the rerun is refused, as with a writable one. A driver says so if such an array no longer has the saved items.
A loop whose state holds one of several equal read-only arrays, or of several unnamed objects of a library's class, or a list in the attributes of xarray's data that has an equal or lies in a closure or under a key such as a date, loses its points, even if nothing changes them ([*rest of withheld points*](new-withheld-points.md)). The script's objects are walked once more as the loop begins, and the state once more for each point. A point took twice as long in a script with 20,000 callable objects. Read-only arrays and data that are found by their contents are hashed once in each driver, which took 0.2 s for 190 MB. Earlier versions cannot load a point with such a tie.

**Test.** The forms from `locked` to `locked in a list` of `test_steps_are_skipped_and_what_is_shared_stays_so`, `test_equal_objects_that_may_change_later_are_not_copied` and `test_nor_is_what_the_first_state_shares`, in `python/tests/test_restart.py`.
