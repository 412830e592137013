# A new empty graph took an exported one's edges

**Found by** an independent tester (a model), on the fixes for resumed graphs.

**How it showed.** A loop wired a graph that was set up empty. The resumed script declared another empty graph above it, and that got the edges. Dropping the first of two such graphs lost the second's.

**Cause.** Graphs that nothing tells apart were paired by order, even if their number had changed.

**Fix.** If that number differs, and the loop had edited one of them, the resume is refused. Messages or edges on the new graph tell it apart.

**Cost.** A new bare graph is refused even if it comes last, since Stencil sees the same declarations then.

**A second case.** If the old graph was the one that gained messages, a new bare one took its edges, wherever that was declared. A script that keeps its old graph bare, and adds a new one with messages, declares the very same, and must resume.
Only the script's names tell the two apart. So a restart point also has a digest of the edges of each named graph that has no messages. A resume is refused if such a name's graph stays as it was set up, while a like one that had no name gets those edges.
Going by the name would be a guess, since a script may use it for another graph now.

That costs each point a pass over those graphs' edges. The refusal comes after the export is loaded, so the resumed job must be cancelled. It does not cover a graph that is renamed in the same edit, or is reached only by its position in a list, or an export of an earlier version. Nothing tells those from the sound script.

**Test.** `python/tests/test_resumed_empty_graphs.py`.
