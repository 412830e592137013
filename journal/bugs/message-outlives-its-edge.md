# A message outlived its edge if another graph had the same one

**Found by** an independent tester (a model), who suspected it from the code.

**How it showed.** An edge was cut and made again, and the message that had waited on it was delivered.

**Cause.** An unsent message was kept while any topology had its link.

**Fix.** Only the topology that carries its field counts, where the driver has named one, as Python's does.

**Cost.** None.

**Test.** `test_a_message_goes_with_its_edge_although_another_graph_has_that` in `python/tests/test_leads.py`.
