# A resume gave a graph's edges to whatever had its number

**Found by** an independent tester (a model), on graphs, meshes and coupling.

**How it showed.** With an output added above it, a graph lost all its edges. Two graphs in the other order got each other's.

**Cause.** An export knew a graph only by its place among all topologies.

**Fix.** An export describes each topology: its kind, its fields and messages, and a digest of a graph's edges as the loop began. A resume pairs them by those, and then by order. New graphs keep their edges, dropped ones are passed over, and a resume is refused if the rest cannot be paired.

Drivers give this in labels, which records do not compare. A new kind of declaration would have had the reruns of running jobs refused after an upgrade. Comparing the set-up's edges with the *exported* edges needs no labels, but was rejected: a loop that empties one graph and fills another would have them swapped under an unchanged script.

**Cost and limits.** Exports and stored format 4 gain a list. An earlier version's export has only the ids of its graphs with edges. Shifted ones are paired by order, and a resume is refused if a graph is set up with exactly the edges that another had. A loop that had exchanged two graphs' edges looks the same, and its script must set them up as they were exported. If the loop had edited every graph, nothing shows their order. Nor does such an export show the type of messages, which it holds as bytes.

**Test.** `test_each_graph_gets_its_own_edges` in `python/tests/test_resumed_topologies.py`.
