# Land that a resume opened held what kernels had left there

Found by an independent reviewer (a model), in the documents' caveats.

**How it showed.** A resumed script opened one cell of land. That ended at -9702, beside 310, since the kernel wrote -9999 on land. A whole tile that was opened got the set-up's values, so the answer depended on the tiles.

**Cause.** An export did not say where its land was, and the loader copied whole tiles.

**Fix.** It lists each grid's land. The loader leaves the cells and faces that were land and are not now, and the driver says so.
Without declared state no set-up reaches the cluster, so the driver keeps the first iteration's uploads and sends them before it loads, if the mask or the tiles differ. Whole tiles began as zeros there, and now get the same.

**What remains.** Without declared state, the set-up's launches are not repeated. Earlier exports have no mask.

**Test.** `python/tests/test_opened_land.py`.
