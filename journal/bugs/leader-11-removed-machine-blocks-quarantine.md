# A machine that was drained and removed could stop checkpoints for good

Reports: leader 11.

**How it showed.** One machine of five was drained and removed, and later another's store was cut off. It was never quarantined, and nothing was saved in 160 s.

**Cause.** To see whether three machines would be left, the leader subtracted all excluded machines from the connected ones, although they might be gone.

**Fix.** It counts the other machines that are connected and not excluded.

**Test.** `a_machine_that_was_drained_and_removed_does_not_count_against_a_quarantine`, in `controller/src/tests/stores.rs`.
