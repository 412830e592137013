# SIGTERM to a node cost a rollback if no controller led for 3 s

**Found by** an audit (a model).

**How it showed.** The controllers were paused, and a node got SIGTERM. It stopped without a drain, and its job rolled back.

**Cause.** The node took any 3 s without a leader for the end of the whole cluster.

**Fix.** It does so only if every controller's address refuses it, or it has never had a leader. For controllers that are silent or electing it waits, up to its usual two minutes.

**Cost.** If the controllers' machines are switched off first, or only some controllers are stopped, a node takes those two minutes to stop.
A notice while all controllers are stopped still costs a rollback, since that is what a shutdown looks like.

**Test.** `a_node_that_is_told_to_stop_waits_for_silent_controllers_*`, in `node/src/logic/tests.rs`.
