# Records went to the end of a file that several processes kept open

Reports: overwritten lines. [Its first fix](new-overwritten-lines.md) caused this.

**How it showed.** Two machines each opened one file with `"wb"`, and sought their own part. The file held `a\0\0babab` in place of `aaabbb`. A kernel that wrote and then rewound was hit too.

**Cause.** A process that stood at the end followed any growth. It knew neither whether the other process's opening would be the same one in plain Python, nor where that had been left.

**Fix.** An opening is named after the cached function that made it, and that call's arguments (`_hosting/openings.py`). A third extended attribute holds the name of the opening that moved last, and its place: an offset, or the end.
A process with the same name goes to that place before each task. So does a new one, as its cached function returns, unless that has sought.
Any other follows only to the end, only if the last one was left there, and not if that has another name and has left a zero byte where this one stands.
A file in scratch is named by the number under which a dict or list holds it. Such a name, like that of a call with other objects among its arguments, only tells openings apart.

**Faults of the first version.** A task notes its name only after it has written. A process that looked in between followed the growth, and stayed there. Its test failed so once in 91 runs under load, with no partition moved. A process now remembers where its own tasks left the file, and goes back if the name turns out to be another.
And a file that was lengthened on opening counted as left at its end, so its records went there. That is measured again after the first task.
A new process also went to the end that its function had just made, if the noted place was the end. After a rollback to the start, a work file so had a wrong size. Such a process now stays where it is, unless the function has cut the file short of that place, which would leave a hole.

**Cost.** A `getxattr` in each task for each such file, three once several processes have it, and a `setxattr` when its place changes. A host searches its heap when new code opens a file with `"w"`, and once for a file in scratch after a seek past the end.

**Tried, and undone.** All openings without a name shared one offset. A single file in scratch then came out right, but two that are held under strings, each with its own part, and that are right today, were merged.
A host sees the same calls from `files["a"]` in both processes as from `files["a"]` in one and `files["b"]` in the other. A search for string keys was not tried, since any alias is one too.

**What remains.** Openings without an exact name do not share a `seek`. Those that no number tells apart still follow each other to the end. A new process, or one that a partition moves to, calls the cached function again, and so repeats a seek, a `truncate` or a second emptying that this makes.

**Tried for those, and undone.** The file bore a place for each name, and the launch that first moved it. A new process that came after that launch did not empty the file, even at a second opening, ignored a `truncate`, and went to its name's place as the function returned. All three cases held. But that place is the one before the failure, not the one at the checkpoint, so files that are right today went wrong:

- A kernel wrote two records after a seek to 2, and then went back there. After a rollback to the first of a pair, the file held `453` in place of `45`.
- A work file that is opened twice kept the bytes of undone tasks, and its size was 4 in place of 3. So did one that `lru_cache` opens again after it has dropped it.

**Places and lengths in checkpoints were tried too,** in a prototype. It drove the hosts' code directly, saved a file's length and places at a chosen task, and put them back after a kill. It was not built into real checkpoints.
With one partition, that mended repeated seeks and doubled lines, and the first two files above stayed right. The one of `lru_cache` still went wrong. And two faults lie in the idea itself:

- A checkpoint is no single moment, since each partition reaches it and walks on. Two partitions wrote records 0 to 5. With the length as the first one reached it, the rollback cut off record 1, which the checkpoint holds and which is right today. With the length as the last one did, a file of lines held `021`, and no length drops the undone 2 but keeps the saved 1.
- A length does not bring back what an undone task has overwritten or cut off. A kernel added to a sum in a `"w+b"` work file, and cleared it after each pair of steps. With the file kept, the sums were 4 and 7 in place of 2 and 5, which the emptying gives today. A file of `01` that an undone task had begun anew came back as `3` and a zero byte.

A file of records and that work file can have the same length and place at the checkpoint and at the failure, and one must be kept while the other must be put back. Only the bytes themselves, and which task wrote them, would serve both.

**Test.** `test_processes_keep_to_their_own_parts_of_a_file` and the seven after it, in `python/tests/test_open_files.py`. `seek_in_a_file_that_scratch_holds.py` and `new_process_repeats_a_seek.py` in `testing/known_issues/engine` show what remains.
