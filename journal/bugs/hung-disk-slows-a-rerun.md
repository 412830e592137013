# A hung disk cost a rerun a second for each page

Found by an independent tester (a model), on checkpoints and their copies.

**How it showed.** With one of four disks hung, a driver took 98 s to read 112 MiB of its record.

**Cause.** Each page was first asked of its first holder by name, which had a second to answer.

**Fix.** The leader remembers, for a driver's session, who has left pages unanswered, and asks those last. A restore also asks stalled stores last.

**Cost.** None.

**Test.** `a_hung_holder_delays_only_the_first_page_of_a_record` in `crates/checkpoint/tests/checkpoint/slow_disks.rs`.
