# A wheel linked by Zig, and a site by MkDocs

## The wheel

**The problem.** `pip install .` needs Rust and some minutes, and links to the build machine's C library. Login nodes seldom have Rust, and their C library is old.

The usual answer is to build in a manylinux container, which needs Docker. `maturin --zig` needs only a package from the registry, and links against glibc 2.28, that of RHEL 8.
We did not try the container.

**The first wheel passed the README's example, and was wrong.** Zig links its own unwinder statically. `stencil_fail` unwinds through the kernel's frames, and a C++ frame with a destructor
calls into the system's unwinder with the other one's context. A kernel that failed politely died of a segmentation fault. We found it by comparing the two builds' imported symbols.
The wheel now links to `libgcc_s`, which manylinux allows, and `python/wheel_tests` has that kernel. `memcpy` and the maths library are the system's in both builds.

**Speed.** Real, on 8 CPUs of a busy host, five runs each in turn, from `bench/wheel.sh` (`bench/results/wheel.jsonl`). The ring's digests were all equal.

| | Binary | Wheel |
|---|---|---|
| Tasks a second, with empty tasks on 3 workers of 2 cores | 821,000-847,000, median 835,000 | 830,000-928,000, median 835,000 |
| CPU to move 300 of 24,000 partitions | 5.9-8.4 ms, median 7.7 | 5.8-8.8 ms, median 8.4 |

The second row varies by half from run to run, so it shows no difference either way. The build takes 16 CPU-minutes, so `make test` runs it beside the planted bugs.

## The site

The documents are Markdown that must stay readable in the repository, with relative links to the journal, examples and source files. MkDocs takes them as they are, and a hook keeps each page at its path in the repository.
Its strict mode checks every link and anchor. Material for MkDocs is in maintenance until May 2027, and MkDocs is held below version 2 for its sake.

The Python reference is by mkdocstrings. For C and Fortran, Doxygen would have needed a system package with Clang's libraries, other comment marks, and a site of its own, for two files.
So a short script pairs each comment with its declaration, and a test checks that no public name is missing. The command line's reference is its own `--help`.

Most examples in the guide are fragments. Making each a whole script would have doubled its length, so the test supplies their fields and kernels instead.
That shows that the calls are valid and that the job runs, but not that the prose beside them is true.
