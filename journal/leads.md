# Verdicts on testers' leads

Testers (models) of 9819ecfa listed what they suspected and had no time to show. Tests with no file named are in `python/tests/test_leads.py`.

| Lead | Verdict |
|---|---|
| Moved `write` calls overwrite records | Real, and fixed (`test_resumed_outputs.py`) |
| A refused resume has already deleted another run's output | Real, and fixed (the same file) |
| `method="previous"` takes the earlier record | Real, and fixed (`test_times.py`) |
| A field that is named like an axis drops its coordinate | Real, and fixed (`test_places.py`) |
| A rerun swaps an output's fields | Not reproduced. A mean whose fields were reordered at its newest restart point was right |
| An export from the set-up lacks fields | Harmless. Its resume was right, with and without a `State` |
| A resume in a moved folder checks no input | **Real, and open.** An export names inputs by their full paths. In a copy of the folder, a changed input gave 204, between 6 and 600. In the same folder it was refused |
| A cached function follows a global that it reads | Reproduced: 2, 4, 6, 8 where plain Python keeps 2. Such caches are scratch, and the contract excludes results that depend on scratch |
| `vector * masked_array` loses the mask | Real, and fixed: it now waits, and gives NumPy's result |
| A `State` loop misses a `BytesIO` or a `jitclass` | [Real, and fixed](bugs/state-misses-compiled-data.md) |
| A retry with other kernels leaves the failed attempt's files | Not run. Each attempt now [undoes whole stores](bugs/rollback-left-drafts.md), whatever its kernels name |
| An edit keeps a stale message | [Real, and fixed](bugs/message-outlives-its-edge.md) for Python's drivers. Rust's do not name the graph of their messages |
| A wrong weight in `sample` ends a notebook's job | Fixed: it is refused before its launch |
| So does `read` of a missing file | Reproduced, and kept. The driver need not see a file that the workers do, so only a task can tell |
| So does a generator in a `State` | Not run. The code leaves the job on purpose, for a mended script to continue |
| Seed 13680 fails across a killed driver | Not reproduced in one more run. Its message was lost, so its cause stays unknown |
