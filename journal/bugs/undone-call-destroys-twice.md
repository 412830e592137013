# A C++ object of a set-up call was destroyed once for each partition

**Found by** a developer (a model), in a review of the fix for [leaked tables](set-up-that-leaks.md).

**How it showed.** A library's first set-up call read its partition's number and filled a `static std::vector`. The library imported `dlopen`. The run ended with "double free or corruption". Commit 9819ecfa ran it.

**Cause.** The call was [undone between partitions](call-skipped-in-some-partitions.md), so each constructed the object again, and registered its destructor again. That was noticed only in a library whose blocks are tracked, and never for a `thread_local` object.

**Fix.** It is noticed in every library. No call is undone in one that has `thread_local` destructors, or that starts threads, which would go on using its variables.

**Cost.** Such a call loads a spare copy for each partition.

**Test.** `python/tests/test_undone_calls.py`.

**Since then,** the change that caused this has been [held back](fixes-held-back.md#sharing-a-common-library-and-a-call-in-every-partition), which ends the bug.
