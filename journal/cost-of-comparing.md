# What comparing facts costs the main job

The tables of objects and the library that notes paths should cost a job of native kernels nothing.
2c8e4fa and 2bccd44f took turns on one virtual machine of 32 cores, three times each, as release builds.
The oceans' digests agreed between the commits, and the Fortran ocean's with MPI's.

    stencil bench ocean --grid 10x10 --steps 600 --seed 77 --state-mib 16 --checkpoint-every 5 --machines 7 --cores 4
    taskset -c 0-7 python bench/mpi/compare.py --cases 0.1ms 7ms land solver stages --shapes 1x8 --repeats 1 --scale 0.3
    bench/mpi/global_ocean.sh 1 1:120 0.25:35

| | 2c8e4fa | 2bccd44f |
|---|---|---|
| Seconds for which the machine's cores waited for its host | 98, 16, 39 | 28, 84, **491** |
| Goodput of the ocean benchmark | 0.705, 0.729, 0.729 | 0.641, 0.709, **0.236** |
| `0.1ms`, ms a step | 0.406, 0.330, 0.344 | 0.446, 0.373, 0.455 |
| `7ms` | 26.6, 24.5, 19.6 | 22.6, 21.3, 27.1 |
| `land` | 10.5, 11.7, 9.1 | 15.2, 10.8, 13.0 |
| `solver` | 0.552, 0.539, 0.482 | 0.654, 0.655, 0.681 |
| `stages` | 132, 145, 124 | 133, 140, 149 |
| Fortran ocean at 1 degree | 43.9, 51.4, 46.7 | 45.8, 75.2, 50.1 |
| At 1/4 degree | 313, 233, 239 | 235, 234, 234 |

The host was busy, so these runs do not settle it. The medians of `0.1ms`, `land` and `solver` are a fifth
to a third worse. An earlier series, at 1dbc23ea, had a quiet host, 200 steps with no checkpoint, and `--scale 0.2`:

| | 2c8e4fa | 1dbc23ea |
|---|---|---|
| Goodput | 0.636, 0.832, 0.830 | 0.832, 0.831, 0.844 |
| `0.1ms` | 0.355, 0.418, 0.415 | 0.404, 0.358, 0.400 |
| `land` | 11.9, 10.8, 10.5 | 13.1, 12.9, 9.4 |
| `solver` | 0.666, 0.687, 0.611 | 0.685, 0.660, 0.660 |

What has become slower for Python scripts is among [the known issues](../docs/known-issues.md#slower-than-commit-2c8e4fa).

## On a quiet host

A third series, with the first one's commands and waits of under 5 s, shows no loss beyond the spread.

| | 2c8e4fa | 9a15d4d1 |
|---|---|---|
| Goodput | 0.719, 0.732, 0.716, 0.714 | 0.731, 0.705, 0.724, 0.715 |
| `0.1ms` | 0.416, 0.372, 0.338, 0.350 | 0.376, 0.349, 0.326, 0.371 |
| `land` | 10.1, 9.3, 10.0, 10.2 | 10.1, 10.9, 11.0, 9.5 |
| `solver` | 0.560, 0.526, 0.601, 0.639 | 0.609, 0.567, 0.555, 0.543 |
