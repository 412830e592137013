# A new empty graph took an exported one's edges

**Found by** an independent tester (a model), on the fixes for resumed graphs.

**How it showed.** A loop wired a graph that was set up empty. The resumed script declared another empty graph above it, and that got the edges. Dropping the first of two such graphs lost the second's.

**Cause.** Graphs that nothing tells apart were paired by order, even if their number had changed.

**Fix.** If that number differs, and the loop had edited one of them, the resume is refused. Messages or edges on the new graph tell it apart.

**Cost.** A new bare graph is refused even if it comes last, since Stencil sees the same declarations then.

**What remains.** If the old graph is the one that gains messages, a new bare one before it still takes its edges.

**Test.** `python/tests/test_resumed_empty_graphs.py`.
