# A kernel could depend on a mesh's automatic parts

**Found by** an independent reviewer (a model), from the limits in the documents.

**How it showed.** A kernel subtracted its part's mean. Its answer changed with the number of cores, and nothing refused it.

**Cause.** Automatic tiles are cut up for a test, but a part has no such pieces: each would need its own halo and tables.

**Fix, in part.** A part that disowns the second half of its rows needs neither, since those rows lie just where a halo's would. Sampled tasks run again like that, and the first half must agree. In a field that was given without its halo, the other rows are zeroed.

**Second fix.** The count of automatic parts followed the cores, so whatever that test missed made a cluster differ from the reference run. The contract had gained a rule to excuse that. The count now follows from the number of faces alone, so every kernel has one answer, in rounding too, and the rule is gone. A job that is running, or an export that binds its parts, keeps its count.
Two more tests were considered and dropped. Changing the first half's values, to see whether the second half follows, would give sound kernels unphysical inputs on which they may crash. Swapping the halves needs every table renumbered, and those that kernels have made cannot be found.

**What remains.** A sweep is not refused, and gives what it would on that many fixed parts. A row that depends only on earlier rows, as in a sweep, comes out the same. Disowning the first half would mean renumbering every table, and tables do not say which rows they index. Differences in rounding pass: comparing bits refused `t @ dz`, as a tester showed. Reductions are not compared, nor are tasks that write files or fail on the half.

**Cost.** A few more runs of each kernel, and then one in 1,024. A native library is loaded once more on each core. Automatic parts no longer fit the cores: 90,000 faces get 157 parts on any cluster. That has not been timed.

**Test.** `python/tests/test_mesh_parts.py`. `testing/known_issues/answers/kernel_depends_on_a_meshs_parts.py` shows the rest.
