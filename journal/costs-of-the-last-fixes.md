# What the fixes after 82057b98 cost the main job

Commit 3ba2ad6d was timed in turn with 9819ecfa, three times each, in release builds on one host of 32 cores, with 7 machines of 4 cores. It has all those fixes but the last mends of regressions.

| | 9819ecfa | 3ba2ad6d |
|---|---|---|
| Goodput of `bench ocean --grid 12x8 --steps 600 --state-mib 16 --checkpoint-every 5` | 0.486, 0.626, 0.625 | 0.610, 0.635, 0.650 |
| 30 days of the Fortran ocean, in seconds | 103.8, 81.9, 83.5 | 86.7, 76.1, 22.0 |

Every run of the Fortran ocean gave the same digest. The host was starved: five of the six runs waited over 400 s for a CPU, and the last 57 s. On a quiet host, 9819ecfa had a goodput near 0.88, and took about 25 s.
So these runs show no large cost, and could not show a small one.

## On a quiet host

Commit ebe19ecb has all of the later fixes too. It was timed in the same way, with 400 steps of that benchmark, and no run waited over 0.3 s for a CPU.
Its goodput was 0.896, 0.893 and 0.894, against 0.816, 0.890 and 0.894 for 9819ecfa. That benchmark uses no files of tasks and no forcing, so it does not show their costs.
