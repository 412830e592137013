# Periodic exports stopped under a leader whose clock was behind

Reports: scale 6.

**How it showed.** After a leader whose clock was an hour ahead, `--every 5` wrote nothing.

**Cause.** The time of the last export lay in the future, and counted as just now. An export's wait for a place to cut was stretched in the same way.

**Fix.** A last export in the future makes the next one due. The wait ends once the clock is 30 s from its beginning, in either direction.

**Test.** `exports_go_on_after_a_leader_whose_clock_was_ahead`.
