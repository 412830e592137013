# A resume read pending messages in another type

**Found by** an independent tester (a model), on graphs, meshes and coupling.

**How it showed.** Each float64 1.0 arrived as the float32 pair (0, 1.875).

**Cause.** Messages are exported as bytes, and only the driver knew their type.

**Fix.** The driver labels them with it, and a resume refuses a change, as for any other field.

**Cost and limits.** An earlier version's export does not have the type, so it cannot be checked.

**Test.** `test_messages_are_not_read_in_another_type` in `python/tests/test_resumed_topologies.py`.
