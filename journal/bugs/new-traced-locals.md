# The trace of a block changed what `locals()` gave, and undid assignments

Reports: traced locals, from the [fix of driver 15](driver-15-repeat-accepts-carried-values.md).

**How it showed.** Before Python 3.13, a function that kept `given = locals()`, and then changed an argument, found the new value in `given` if a traced block called it. What a finalizer had assigned with `nonlocal` was lost. Under 3.12, a sound block with a comprehension failed.

**Cause.** The trace read `frame.f_locals` to find an attribute's owner. That refreshes the dictionary, and has Python write it back into the variables as the trace returns.

**Fix.** `_lints/frames.py` reads the variables from the frame's memory instead, for every check that looks at running code. It finds the same owners, so the same blocks are refused. The trace also withdraws the request to write back, in case the script has read `f_locals` itself. Python 3.13 needs neither.

**Cost.** It depends on four offsets in the frames of CPython 3.11 and 3.12, which no longer change. Neither has another way to read a variable without that refresh, but for `PyFrame_GetVar` in 3.12, and without owners the trace would miss carried values. A probe confirms the offsets at import, by reads that cannot crash. If it fails, nothing is traced, and every doubtful read counts as carried.

**Test.** `test_the_trace_leaves_variables_and_what_locals_gave_alone` and the next two in `python/tests/test_repeat.py`.
