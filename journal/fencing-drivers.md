# Fencing drivers

A driver that was paused, or only busy, while another took its job [went on writing files](bugs/replaced-driver-writes.md).

| Option | Verdict |
|---|---|
| Refuse once the session has heard of the replacement | A process that wakes writes before its connection is read |
| Ask the leader before each change | A round trip for each line of a log, and a pause can still follow the answer |
| A lease | It trusts clocks, and each new driver would have to wait it out |
| Gates, [as for tasks](undoing-files.md#a-worker-that-wakes) | Chosen. Only this was built |

## The rule

1. Before its first change on a file system, a driver makes a gate beside its marks, and has a quorum confirm that it still has the job.
2. A later driver closes the job's other gates, after the same question. It does so as it opens the job, for its working directory and every path that the job knows, and at its first use of any other file system.
3. A driver that misses its gate asks again, since a user may have deleted the folder.
4. Under `stencil run`, each change goes through the gate, so the check and the change are one system call. Under plain `python` the check comes just before it.
5. A driver that learns of its replacement points its writable descriptors at `/dev/null`. That is too late for one that wakes in the middle of a write. So a successor whose
   predecessor may be alive puts a copy in the place of a recently changed file, before it first rewrites it.

The fence outlasts the job in a submitted script, which can be replaced while it writes its results. It also outlasts it in a replaced driver, whose `finally` blocks would run next.
Under plain `python` it is lifted once the error has been handled, since a notebook goes on to other work.

At first the question waited for a leader without end. A script then could not save anything once its cluster was gone, and a test that had paused the leader hung.
Now it waits ten seconds, and then goes by the gates alone: it stops if its own has been closed, or if it sees a successor's. The working directory's gate is opened with the job, if its store exists.

## What remains

- A driver that reaches no leader, and has no gate on a file system yet, may change files there if its successor has no gate there either.
- Gates are kept for each account. A successor under another account stops its predecessor only once that has heard from the leader.
- Under plain `python`, compiled code and programs that already run are not fenced, and a pause can fall between the check and the call.
- A woken driver can add one more write to a log that it has open. A file with several hard links is not replaced by a copy.
- Rust drivers' files are not observed at all.
