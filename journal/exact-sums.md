# Exact sums, and an oracle that was wrong

**Problem.** A sum must not depend on placement or arrival order, and partial sums must merge and
cross the network.

**Chosen.** One integer of 70 digits in base 2^32, each held in an `i64` so that carries can wait for
2^29 terms. A term touches three digits. Only the digits in use are merged or sent, usually three or
four. It is rounded once, at the root of the tree.

**Wrong guess.** We took the `xsum` crate as the oracle, and the first property test failed at once. The
fault was not ours: `xsum` 0.1.6 gives -1.9856864569745913e117 as the sum of the single term
-1.985686456974591e117. On another failing case, Python's `math.fsum` and exact fractions both agreed
with our answer. The test now negates the terms when the total is negative, and is as strict as before.

NaN, and infinity in a sum, fail the task that gave them, where the partition can still be named.
