# Old logs went on without asking the witnesses

Reports: log 3.

**How it showed.** With three controllers on copies 10 s old, or two and an empty one, or a lone one, iteration 1535 became 55 and an accepted job vanished, although every witness was up and knew better.

**Cause.** A restarted controller asked the witnesses only if another was absent, and a lone controller had none.

**Fix.** It always asks, and waits if their mark is beyond every log. The message names `stencil recover`, and `--trust-disk` does not overrule it. A lone controller has witnesses too.
Controllers must work while every node is down, so if all have reported they wait for witnesses only for the failure timeout. A witness therefore also keeps the last committed entry, which only a log that holds it
can replace. If it returns later with one that the leader lacks, the leader stops and says why. See [witnesses](../witnesses.md#while-the-nodes-are-away).

**Cost.** A restart with the nodes down takes the failure timeout longer. After a restore from a backup, the operator must run `stencil recover`. The witnesses' file and messages changed.

**Test.** `old_logs_wait_although_no_member_is_absent`, `a_witness_that_comes_late_*` and `all_members_commit_and_restart_while_every_node_is_down` in `consensus/src/tests/old_majorities.rs`.
In the model check, `nor_do_any_old_disks_while_the_witnesses_are_in_reach` and the flaw `WitnessesAreNotReadIfAllReport`.
