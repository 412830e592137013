# A resume gave a new empty graph another graph's edges

**Found by** an independent tester (a model), on the fixes to resumes.

**How it showed.** The exported script wired a graph in its loop. The resumed one declared those edges at once, and added an empty graph, which got them too.

**Cause.** Graphs were paired by their edges at set-up before their messages, and all empty graphs are set up alike.

**Fix.** Shared messages count first.

Graphs with no messages [have their own page](new-graph-takes-exported-edges.md).

**Cost.** None.

**Tests.** `python/tests/test_resumed_empty_graphs.py`.
