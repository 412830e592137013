# A replacement that was never made was reported as accepted

Reports: log 21 (its replacements).

**How it showed.** `stencil replace-controller OLD NEW` exited with 0 whenever NEW voted already, even if OLD was dead and still held its slot, or had never been a member.

**Cause.** A repeat of a finished replacement must succeed, and the log did not say whom a member had replaced.

**Fix.** The log's entry for each member names the address whose slot it was given. Only that very replacement can be repeated, and any other is refused.

**Cost.** The formats of the log and of messages change. Once NEW has come back on an empty folder, the repeat is refused too.

**Test.** `only_the_replacement_that_was_made_can_be_repeated`, in `consensus/src/tests/disks.rs`.
