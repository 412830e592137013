# Running the checks side by side

## The problem

`.ci/run` took 38 minutes on 32 cores. Most stages ran in turn, and the Python tests had six processes.
The aim was 15 minutes, with no test dropped, eased or retried.

## What was tried

1. **Everything at once,** after one build. It was never run whole. The Rust tests alone, beside the
   Python tests and other work, took the load above 400, and nine tests with real processes failed.
2. **Two groups,** with the Python tests apart from the rest (commit f67844a5). The load reached 990.
   The dashboard's tests failed after 285 s, and the fault test with Python kernels after 310 s. On a
   quieter machine they pass in 53 s and 13 s.

   The wrong guess was that `nice` would make the compilers and the simulator give way. It did not help
   enough, since the fault tests start ten loaded clusters and fill the machine by themselves.
3. **Three groups,** with the Rust programs that run against the clock one at a time. Chosen.

## Where the time goes

These are single runs, each beside one or two other suites.

| Suite | Seconds |
|---|---|
| The debug build and the Python module, side by side | 123 |
| Python, 3,129 tests in 16 processes | 646 |
| Rust: faults, cluster, unit tests, crashes, jobs | 158, 72, 69, 21, 16 |
| Known issues | 214 |
| The wheel, built and tried | 111 |

The Python tests took at least 115 CPU-minutes, without their clusters' own processes. About a third
of them now run under three more versions of Python, where one was tested before. So the 15 minutes
are missed. The next step is to make a host start with less CPU, since most tests start several.
