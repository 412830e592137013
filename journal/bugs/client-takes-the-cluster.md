# A client can read the cluster's key, and could not be shut out

**Who found it.** An independent tester (a model), on secrets and other accounts.

**How it showed.** A client's kernel found `cluster.access` readable. By reading, the documented remedy of making new files gave the cluster a new id, so that every data folder would be refused.

**Cause.** Kernels run under the nodes' account. The id was made with the certificates.

**Fix, in part.** `stencil init --renew` makes a new authority and keeps the id and the log's key. The old files are refused, and the jobs go on.

**No fix exists for the rest** without a second account. A C kernel runs in its worker's address space, and the worker needs a key to reach its peers. So hiding the file, with Landlock or a mount, leaves the key readable in memory.
A key for workers alone would not do either: a kernel may write whatever its account may, which jobs rely on, and so the node's own folders and settings.
For the same reason, no limit on a controller's memory stops such a client, who can speak to it as a peer.

**Test.** `test_renewed_files_shut_out_the_old_ones_and_keep_the_jobs` in `python/tests/test_encrypted_log.py`. `testing/known_issues/security/client_reaches_the_clusters_key.py` is still expected to fail.
