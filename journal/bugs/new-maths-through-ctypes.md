# A library that a kernel loads with `ctypes` counted as exact

Reports: maths through ctypes.

**How it showed.** In [the sixteenth audit](../audits.md#the-sixteenth-audit), such a library called `exp` and `sin`, and the job gave other bits beside a machine with an imitated older processor, with exit code 0.

**Cause.** `ctypes` is in the standard library, and among the exact names, so nothing was compared.

**Fix.** A kernel that names or holds `CDLL` or another loader is inexact in `_capture/platform.py`. The sampled maths functions are all compared, and so are the processor's vector instructions, by which a library may choose its code.

**Cost.** Such a kernel runs, and is run again, only on processors like the driver's, even if its library does no arithmetic. Its fingerprint has changed, so the resume of an earlier export says that it has other code, and goes on.

## Other releases, and programs

The library itself was not compared, nor was anything for a program that a kernel starts.

**Fix.** The driver finds the libraries and programs that such a kernel's strings may name, and sends their checksums in [a probe](new-packages-dependency.md#what-no-source-shows) (`_capture/programs.py`).
A checksum covers what the file links to, and samples of the maths functions that it calls. A host compares one only once a task has loaded or started it, and the machine is then left out.
A file that a task may have compiled is not compared, nor is the driver's own copy in a shared folder if it has been rebuilt since.

**Cost.** As for a native kernel's libraries, other code counts even if it gives the same bits, or only copies or logs. If every node differs from the driver, such a job now fails and names the file.
The driver runs `ldconfig` once, and `ldd` for each such file, and looks at its time at each launch. Each new snapshot of such a kernel takes some 6 ms more, or 20 ms if it names a folder of 20,000 files.

**What it made worse.** At first every byte counted, so one installation under two paths failed a sound job. Now the folder in a script's first line does not, nor do a binary's search paths, notes and debugging data. A path among its own strings, or among the arguments in that line, as after `env`, still does, and so does the length of a search path if the linker moves the code for it, as gold does.
That change kept a machine whose script named another release of its interpreter, or whose library had two names exchanged, and the answer was wrong. So a checksum also covers the address of each name, and the interpreter, unless that is Python or in `/usr/bin`.

**What remains** (*rest of maths through ctypes*).

- A name that no string of the kernel gives, and a program that another starts. The driver cannot tell which of its files to describe, and a host cannot ask it: a job goes on while its driver is away.
  To describe all that it can find was tried. With the system's libraries, a first launch did not end in two minutes. Without them it mended both cases in 39 s each, but a host cannot see what a program starts, so a sound job that ran `sh -c "echo 1"` failed for a program that it never used.
- Python, and the programs in `/usr/bin`. To compare those too was tried. It mended the case with `awk`, but failed a sound job in which `awk` only copied lines, on nodes with an older processor than the driver's. The two start the same file.

**Tests.** `test_so_is_that_of_a_library_which_a_kernel_loads`, `test_a_machine_with_another_release_of_what_a_task_runs_is_left_out` and the next in `python/tests/test_unlike_machines.py`.
What remains is `driver/unlike_machine_goes_unnoticed.py` with `ctypes`, `wrapped` and `system` among the known issues.
