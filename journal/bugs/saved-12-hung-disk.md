# One hung disk stopped all checkpoints, and exports

Reports: saved 12.

**How it showed.** One disk of five stopped answering while its node lived. A job with a constant field saved nothing for 150 s, and an export of 4 KiB did not end.

**Cause.** A pack with three holders was never repaired, although only two could read it again. Readings and confirmations had no deadline, and an export's was 30 minutes.

**Fix.** The leader times the oldest question that each store owes it. A store that is late is *stalled*: it is avoided, and its packs and pages are copied elsewhere,
those of the pending checkpoint too. The round of reading or the confirmation is then repeated with the new holders. A stalled store's answers still count, so three slow
machines go on saving. An export or import gives a pack that has taken 10 s to an idle machine too, and takes the first success. Its other steps are given 60 s.

**Cost.** A disk that pauses for 8 s during a proof has its copies made a fourth time, until their checkpoint goes. A slow export may write its last chunks more than once, and the
slower writer may finish after the seal, with the same bytes.

**Test.** `a_hung_disk_with_pages_stops_no_checkpoints`, `a_checkpoint_outlives_a_disk_that_hangs_while_it_is_read_or_confirmed` and `a_hung_disk_stops_no_export`, in `controller/src/tests/stores.rs`.
