# A rerun finds a file that its earlier run made later

**How it shows.** A script prints whether `done` exists, and then makes it. After one killed driver it prints `True`, and an unbroken run prints `False`. The bug is open.

**Cause.** [A cache makes the same calls](../marks-beside-the-files.md#what-cannot-be-told-apart), and must be told that its file is there.

**Attempts.** Two rules were tried on a cluster, as wrappers of `os.path.exists` that noted the first run's answers. One refuses another answer unless the next bytecode only branches on it. The other repeats the first answer.

| Script | Today | Only branches | Repeated answer |
|---|---|---|---|
| Keeps the answer, and prints it | Wrong | Refused | Refused |
| Chooses what to print by it | Wrong | **Wrong** | Right |
| Makes a cache, or a random seed, if that is missing | Right | Right | **Refused** |
| `is_new = not exists(log)`, and then writes a header if so | Right | **Refused** | **Two headers** |
| `all(exists(it) for it in inputs) or prepare()` | Right | **Refused** | **Refused** |

Each harms more sound scripts than it mends wrong ones. A branch can carry the answer into a result, and a variable can guard a cache, so the form of the question says nothing. The product is unchanged.

**Test.** `testing/known_issues/driver/rerun_finds_a_later_file.py`, which is expected to fail.
