# Receiving messages through another graph discarded the rest

**Found by** an independent tester (a model), on graphs, meshes and coupling.

**How it showed.** One of three messages arrived, with no error.

**Cause.** Delivery forgets every outgoing message, but only those on the named graph's edges were sent.

**Fix.** Messages are received only through the grid or graph that declared them. Any other launch is refused, and they are kept.

**Test.** `test_messages_are_not_received_through_another_graph` in `python/tests/test_shared_partitions.py`.
