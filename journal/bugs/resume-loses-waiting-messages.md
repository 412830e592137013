# A resume that added an output never delivered waiting messages

**Found by** an independent tester (a model), on graphs, meshes and coupling.

**How it showed.** 788 of 800 messages arrived.

**Cause.** A waiting message holds the id of the topology through which it came. The loader copied that, although the id had shifted.

**Fix.** The loader renumbers them. A Python driver labels each field of messages with its one topology, which serves for earlier exports too. A Rust driver's go by the [pairing of topologies](resume-gives-edges-to-another-graph.md).

**Test.** `test_waiting_messages_outlast_a_new_output` in `python/tests/test_resumed_topologies.py`.
