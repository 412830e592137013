# Logs that a recovery had given up led again

Found by an independent tester (a model), on the controllers' log and other guards.

**How it showed.** A rack with two controllers and two nodes booted after a recovery, and led beside the recovered cluster. After an interrupted or repeated recovery, the lost folders led, and the survivor was told to move its log away.

**Cause.** Only listed witnesses learnt of a recovery, and controllers ignored a peer of the recovered group. A group's id named only its parent, so two recoveries in a row broke the chain.

**Fix.** Groups are [ranked](../which-log.md#the-choice-between-logs). Every node is told of the present one, and a controller stops on the word of any node or peer that knows a better one.

**Cost.** A recovery takes 1.5 s longer.

**Test.** `logs_stay_given_up_after_two_recoveries_of_which_the_nodes_saw_only_the_second` and the next test, in `crates/consensus/src/tests/other_logs.rs`.
