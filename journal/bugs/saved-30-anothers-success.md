# `export` reported another request's success

Reports: saved 30.

**How it showed.** If another export ended just before the request, the command exited with 0 and named that one's folder.

**Cause.** It took any later `Exported` event for its own.

**Fix.** A job keeps a receipt under each request's key, through a retry and after its end, and the command waits for that.

**Cost.** The formats of the log and the wire changed. A job keeps its last 256 receipts.

**Test.** `each_export_is_answered_under_its_own_key_whatever_becomes_of_the_job`.
