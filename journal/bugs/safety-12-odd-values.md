# Three odd values ended in a panic or an abort

Reports: safety 12.

**How it showed.** `stencil trace` panicked at a file name that is not UTF-8. `--machines` and `--cores` of four thousand million aborted for lack of memory.

**Cause.** The path went into JSON as it was, and the counts had no upper bound.

**Fix.** The path is converted for display. Machines, workers and cores are at most 16,384 each.

**Test.** `bad_input_exits_with_2` and `a_trace_shows_each_core_and_partition_from_the_chosen_iteration`, in `cli/tests/cluster`.
