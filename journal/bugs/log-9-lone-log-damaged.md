# A lone controller started silently on a damaged log

Reports: log 9.

**How it showed.** One flipped bit undid an accepted cancellation, and an empty `log.redb` became a new cluster with no jobs.

**Cause.** With one sync for each commit, redb takes a damaged commit for a torn one, and goes back to the one before. It also made a new database in an empty or missing file.

**Fix.** A lone controller commits in two phases, so damage is an error. The database is made under another name before the `format` file is written, and is never made again, so an empty or missing one is damage too.
The witnesses [now notice](log-3-old-logs-go-on.md) a lone log that has gone back in any other way.

**Cost.** A lone controller syncs twice for each commit.

**Test.** `a_lone_log_that_is_damaged_never_opens_without_its_last_write`.
