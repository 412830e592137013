# Admitting machines by identity

## The problem

A job must give the bits that plain Python gives on the driver's machine. Commit 2c8e4fa read a kernel's code to choose which maths functions,
packages and libraries to compare ([unlike machines](unlike-machines.md)). Whatever it missed stayed in the job and changed the answer:
*rest of hidden complex*, *rest of sign of a NaN*, *rest of package's dependency*, *rest of maths through ctypes*. A rerun on another processor
was taken for an edit, and gave neither machine's answer.

## Options

| Option | Result |
|---|---|
| Go on choosing what to compare from the code | It keeps exact kernels on every machine, but no reading sees a complex number that comes from a file |
| Fix one processor level for all jobs | The driver's own machine would no longer give plain Python's bits |
| Require the same installation everywhere | A login node with one more package would be refused |
| Have users declare programs and libraries | Prototyped, and dropped: a program is now an input file, and a loaded library shows in the process's maps |
| Compare the same facts for every kernel, and the software that a host really loads | Chosen |

## The design

The facts are NumPy's instructions, OpenBLAS's core, and samples of 32 functions of the C library. A host that differs first starts again with
its libraries held to the driver's instructions. If it still differs, its machine is left out. The processor's own vector instructions cannot be
hidden, so they count only once compiled code is loaded that may choose by them.

The driver sends an index of all that it could import. A host compares each package that an import looks for, found or not, before the task's
result counts. The job notes its first driver's facts, and refuses a rerun with others.

The price is that Python kernels no longer use machines older than the driver's. `--cpu LEVEL` holds the driver to such machines. It is an option
of the command, since libraries choose their code as they load.

## The cost of the index

Processor time in the driver, with 172 importable packages, on a machine with twice as much work as cores:

| | First kernel of a job | Each further kernel |
|---|---|---|
| Made for each kernel | 272 ms | 38 and 40 ms |
| Kept for the job, with one checksum for each package's list of files | 228 ms | 3.8 and 4.1 ms |

Each row is one run, so the first column's gain may be noise. In a profile, half of the first index went to reading the installers' lists of
files. Versions alone would be cheaper, but would take two builds of one release for the same. Indexing only the packages that a kernel is known
to use would bring the guess back.

## An attempt to break it

A model that had written none of this code ran ten kernels beside a machine that imitates an older processor: matrix products, FFTs, sorts, random
draws, SciPy, and single, long and complex numbers. All gave the driver's bits.

| The other machine has | Outcome | Now |
|---|---|---|
| Another `expl` or `cexp` | Silently wrong, since only functions of real floats and doubles were sampled | NumPy's functions of long doubles and complex numbers are sampled too |
| `PYTHONOPTIMIZE=1`, and the kernel's package asserts | Refused, though the message blames the package | The same |
| Another `/etc/localtime` | Found by reading: nothing compared or sent it | Python hosts get the first driver's zone in `TZ`. To leave such machines out would fail every job whose login node keeps local time |

## The time zone of a native kernel

A native kernel that called `localtime` had its machine's zone, silently, even if the script had set `TZ`.

| Option | Verdict |
|---|---|
| Set `TZ` in the worker | Not built. `setenv` races with the worker's other threads, and the zone belongs to the whole process |
| Compare the zones' names | Not built. `UTC`, `Etc/UTC` and a copied file are one zone, and two releases of one name may differ |
| Compare what the zones do, if a library imports a function that converts times | Chosen. It is the rule for the maths library, so reruns and spares are covered too |

The fact is a hash of each change of offset or abbreviation from 1811 to 2128. It is sampled every three days, and each change is found to the second.
The imports of the installed libraries that a kernel links to count too. A script that changes the zone after it has loaded the library is refused.
The price is that a library which only stamps its log needs the same `TZ` everywhere. Fortran's `date_and_time` does not count, since it tells only of the present, as a clock does.
