# A store behind a firewall that rejects could stop checkpoints

Reports: leader 12.

**How it showed.** Connections to and from one of four stores were refused. In two runs of seven, 18 checkpoints failed in 160 s, and nobody was quarantined.

**Cause.** A machine is blamed only if all others' packs are safe when the checkpoint is given up. A refusal comes at once, so a failed repair or write gave it up before
they were. A failed repair also counts against its target, so the next could go to the cut-off machine again and again.

**Fix.** A failed repair gives up the checkpoint only once one machine alone is to blame. So does a failed write in a retry, unless a second machine's fails too.
If no machine is in good standing, those that lack a pack take turns to repair it.

**Cost.** Such a retry fails only when the other machines have written their part, or at its timeout if nobody can be blamed.

**Test.** `a_machine_whose_store_is_walled_off_is_left_without_work`, in `controller/src/tests/stores.rs`.
