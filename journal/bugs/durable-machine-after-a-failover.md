# After a failover, the durable machine was awaited for 3 s and not 20

**Found by** an independent tester (a model), on the core.

**How it showed.** The only durable node was killed with the leader, and a checkpoint was soon saved without it.

**Cause.** A new leader awaited only machines whose departure it had seen.

**Fix.** For its first 20 s it also awaits an absent holder, if the saved checkpoint survives a loss that would take every connected machine.

**Test.** `durable_machines_that_fail_with_the_leader_are_awaited_as_long_as_ever`, in the simulator.
