# No controller leads while the leader's network is slow (open)

Reports: slow leader.

**How it showed.** In [the fifteenth audit](../audits.md#the-fifteenth-audit), a delay of 230 ms each way on the leader's machine left no leader for the 90 s that it lasted.

**Cause.** From the code, its quorum's answers are too old for `has_quorum`, so it does not serve. Its heartbeats still arrive, so no follower stands.

It shows on 971bc8e too, and by reading c052d20 has the same rule.

**Fix.** None was tried.

**Test.** `log/leaders_network_is_slow.py` among the known issues.
