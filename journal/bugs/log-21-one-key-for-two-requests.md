# A second request under a used key was reported as accepted, and never applied

Reports: log 21 (its keys), safety 11.

**How it showed.** After `submit --key K`, `cancel --key K` printed "Cancelled", and cancelled nothing. An unset variable gave every request
the same, empty key.

**Cause.** The controllers remembered the answer for each key, but not the request.

**Fix.** They keep a digest of the request with its key, and refuse any other. The digest leaves out which of a folder's exports was chosen,
so a repeat is still recognised after a newer one has appeared. An empty key is bad input.

**Cost.** Eight bytes for each key, in the log and the state. A submission that is repeated after its files have changed is refused.

**Test.** `a_key_answers_no_other_request`; `test_an_empty_key_is_refused`.
