# Nodes and drivers never learnt of replaced controllers

Report: log 12.

**How it showed.** Both followers were replaced at new addresses, and then the leader died. A new controller led, but no node or driver found it until it was restarted.

**Cause.** They knew only the addresses that they were given, and those of leaders that someone had pointed to. Submitted drivers got their node's first list.

**Fix.** The leader sends the addresses of the log's members to each node, driver and follower of events, when that connects and whenever they change. These connections are authenticated.
The addresses are only added, so a leader that is out of date takes none away. A node that has 32 drops the oldest that is neither given, listed nor connected.
A submitted driver gets all that its node knows.

**Cost.** The wire format changes, and so does the log's version. During a search, the addresses of replaced controllers are still dialled. What is learnt is not written down, so the `controllers` files must still be updated.

**Tests.** `running_nodes_and_clients_find_controllers_*`, in `cli/tests/cluster/by_hand.rs`, and `a_node_looks_for_every_controller_*`, in `node/src/logic/tests.rs`.
