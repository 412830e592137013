# A row of results in the place of `None` crashed a block, or was not carried

Reports: new, from the [fix of false alarms](new-false-alarms-about-carried-values.md).

**How it showed.** A `repeat` block that stored a row of results in `last = [None]` failed with an `AttributeError` if any code in its reach called `get`. One that first read `last[0]` was accepted again, and gave a wrong answer.

**Cause.** The rule took each container for a dictionary, and knew only `get` and `setdefault` as reads.

**Fix.** It asks only dictionaries for a key, and a subscript that comes before any store counts as a read.

**Cost.** Only the constant keys of dictionaries are [told apart](new-row-beside-a-setting.md). A result that is put under a new key, and looked for with `in`, is still not noticed (*result found with in*), nor is a row that is read other than by a plain subscript (*row read indirectly*).

**Test.** The cases with `last` in `test_state_that_the_workers_cannot_carry_is_refused` in `python/tests/test_repeat.py`.
