# The items of a declared list got each other's contents

Reports: rest of exchanged arrays.

**How it showed.** A script declared `list(budgets.values())`, with `budgets` made from a set. The next driver had another order, and `budgets["heat"]` silently got the salt's sum.

**Cause.** Declared objects are restored by their paths in the state, and a position means nothing if the order changes.

**Fix.** A restart point also holds the script's own names for the declared objects that lie at a position. A driver in which those have changed places is refused before anything is restored, and is told the saved order. The job waits for another.
If a name has only moved to another item, as an edit may have meant, the driver says so and goes on.
Restoring by those names would be a guess: the list must then be in the new order for `zip(names, state.budgets)`, and in the saved one for `zip(state.names, state.budgets)`.

**What remains, and has no fix.** The items may have no other name. Take `State(budgets=[np.zeros(2) for _ in names])`, with `names` a set. One script adds to the items of `zip(names, state.budgets)`, and another to those of `zip(sorted(names), state.budgets)`.
Their variables and saved states can be the same. In a driver whose set has another order, the first needs the items exchanged and the second needs them left. Only the meaning of the code tells them apart.
Refusing both, or repeating their steps, would break the promise to the second, that an unchanged script skips its finished steps. That is *rest of exchanged arrays*.

A narrower refusal was later built as a prototype. A point held the hash of a string, and was refused if strings now hashed otherwise, the state had a list, and the script made a set. Under plain `python` it stopped the wrong script.
It also refused the one with `sorted(set(...))`, and for good, since the first driver's random seed cannot be given again. Nor could it see a set of numbers or objects whose order has changed, as in `test_a_list_in_the_order_of_a_set_is_not_mixed`. It was not kept.

**Cost.** A point holds those names. If there are such objects, the driver walks through the script's variables once more as the loop begins. A script that treats the exchanged items alike is refused too. Points of earlier versions are trusted as before.

**Test.** `test_a_declared_list_in_another_order_is_refused` in `python/tests/test_restart.py`.
