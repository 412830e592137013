# A block was refused if an inner loop assigned its temporary

- **Found by:** an independent tester (a model).
- **How it showed:** A solver with a red and a black sweep in each round was refused.
- **Cause:** The analysis of live variables allowed that any loop runs no times.
- **Fix:** A loop over a literal tuple, list or range with items, and `while True`, run at least once. So does one whose items follow, as the block begins, from variables and attributes that the block does not assign. Only ranges of plain integers and built-in collections are worked out, so a `zip` or an array is still refused.
- **Cost:** None.
- **Test:** `python/tests/test_inner_loops.py`.
