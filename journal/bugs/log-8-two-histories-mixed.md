# An intact controller followed a cluster that had gone on from old copies

Reports: log 8.

**How it showed.** Everything but one controller was restored from a backup. When that one returned, it followed with another state, or its log was overwritten. An accepted job was gone when it later led.

**Cause.** Logs were compared by terms and indices alone. The two histories used the same ones, and a snapshot hid the difference.

**Fix.** Each leader logs its random run id, and members compare [histories](../witnesses.md#histories), which outlast compaction. They refuse a leader or a candidate that lacks their committed entry.
The one that is outnumbered keeps its log and says so.

**Cost.** The formats of the log, snapshots and Raft's messages changed. A message carries about 15 bytes for each of the last 256 leaders. A controller syncs once more when its log falls idle.

**Test.** `an_intact_log_is_kept_whatever_its_term_and_although_the_others_have_compacted_theirs` and `a_history_tells_leaders_of_one_term_apart_*`.
