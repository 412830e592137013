# A resume gave a new empty graph another graph's edges

**Found by** an independent tester (a model), on the fixes to resumes. **One case is still open.**

**How it showed.** The exported script wired a graph in its loop. The resumed one declared those edges at once, and added an empty graph, which got them too.

**Cause.** Graphs were paired by their edges at set-up before their messages, and all empty graphs are set up alike.

**Fix.** Shared messages count first.

**What is open.** If neither empty graph has messages, the one that is declared first gets the exported edges. No fix was tried. The resume should be refused if the script has more such graphs than the export.

**Cost.** None.

**Tests.** `python/tests/test_resumed_empty_graphs.py`. The open case is expected to fail.
