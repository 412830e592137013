# A dead machine on probation kept others from being quarantined

Reports: leader 7.

**How it showed.** A flapping machine caused 40 rollbacks in 90 s, and was never left out.

**Cause.** At most a third of the machines are quarantined, and one that had died counted for ever.

**Fix.** Only connected machines count.

**Cost.** If absent machines return, more than a third can be out until their probations end.

**Test.** `a_quarantined_machine_that_has_died_leaves_room_for_another`.
