# Uploads of tables ignored their labels

**Found by** a review (by a model) of the documents.

**How it showed.** A DataFrame whose latitudes ran the other way landed upside down. A square one that was given to a `job.array` uploaded the names of its columns.

**Cause.** Only xarray's labels were read, and only on grids.

**Fix.** A table is refused if it is flipped or transposed against the coordinates that its grid has by then, [or gets later](table-before-coordinates.md). The first version also kept its labels as an [assumption](../assumed-coordinates.md). A tester (a model) showed that this reordered later arrays, refused shuffled batches and took quadratic time. The rows for a `job.array` are refused if they are labelled with its partitions in another order, and so are pieces that have the same labels in different orders. Rearranging them would have changed the results of scripts that rely on positions.

**Cost.** Such a script must sort its table, or say `np.asarray`.

**Test.** `python/tests/test_labelled_tables.py`.
