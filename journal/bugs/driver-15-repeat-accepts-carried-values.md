# `repeat` accepted blocks that carry a Python value

Reports: driver 15.

**How it showed.** `old.rho = new.rho`, a name that is first assigned under an `if` which is not taken, and `random()` after `from random import random` all gave wrong answers with no error.

**Cause.** A name counted as a temporary if its first use, in the order of the lines, assigned it, whatever its owner. Built-in methods were not followed to their objects.

**Fix.** A flow analysis with owners finds the reads that may come before their assignment. Refusing those would refuse `if k == 0: x = ...` in an inner loop, so such a block is traced as it runs, and is refused only if the read did come first. An owner that only a call could name is still judged by the attribute's name alone. The global generators are always watched, and so are bound built-in methods, input files, `csv` readers, and values that are read with a default, by `get`, `getattr` or `hasattr`.

**Cost.** A block with a doubtful read runs more slowly in the driver, and a debugger's breakpoints in it are passed over. Every block pickles the two global generators.

**Test.** `test_state_that_the_workers_cannot_carry_is_refused` in `python/tests/test_repeat.py`.
