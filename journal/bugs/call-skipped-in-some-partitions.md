# A launch with numbers alone was skipped in some partitions

**Found by** an independent tester (a model), on the fixes for set-up calls and statics.

**How it showed.** A kernel wrote a file in just one partition. Of eight such launches, six or seven wrote nothing, with no error.

**Cause.** A call that may have set something is made once in each copy. That was assumed of any library that had allocated memory, and briefly of any that could read.

**Fix.** The library's memory and units are compared before and after the call. It is still assumed if the library holds others' objects, or has allocated and also links to installed libraries, reads descriptors or draws random numbers. So it is if such a library's call writes a file in the first partition: repeating that would refuse the scripts that write one summary.

**Cost.** Each set-up call reads the library's tables three times.

**Test.** `test_a_call_that_sets_nothing_runs_in_every_partition` in `python/tests/test_sound_libraries.py`.
