# A preloaded library notes paths

## The problem

Stencil guessed a kernel's files from the strings in its code and from Python's audit events. Each
guess missed something: a path that was computed, or one that NetCDF, Fortran or a shell used. A
rollback then read a later version of an input, and the job gave a wrong answer with no error.

## The options

The figures in this table are from the earlier prototypes, on an overloaded host.

| Option | Result |
|---|---|
| Audit hooks | Matched `strace` in 2 of 14 programs |
| Declared inputs | Breaks every kernel that reads a file |
| Landlock | Needs Linux 5.13, and only forbids. Models that cannot open a file often take a default |
| seccomp with user notification | Sees static programs. Needs Linux 5.5. An open and close rose from 3 µs to 17 and 94 µs |
| seccomp with ptrace | Works on Linux 4.18, unless the site forbids it. 21 and 88 µs |
| A preloaded library | Matched in 12 of 14, and an open cost 9 µs more. It missed `glob`, and flagged a static program |

The library was chosen, since it needs nothing from Linux and so leaves no node out. It now wraps
`glob` and the other functions that walk folders. A program that does not report is refused, unless
the kernel has called `stencil.uses`. The crate `stencil-paths` embeds the library, and processes load
it from a memory file, so the wheel and the binary need no second file and no folder that allows
programs.

## What went wrong

- **Exporting a function that glibc lacks.** glibc before 2.33 has `__xstat` and no `stat`. The
  library exports both, so a program that asks `dlsym` for `fstatat64` would have reached a
  replacement with no original. Those now fall back on the system call. A C program was linked with
  and run on glibc 2.28, with the library built by Zig as for the wheel: no path was missed, and the
  newest symbol that the library needs is from glibc 2.14. Nothing has run on Linux 4.18, NFS or Lustre.
- **Resolving links silently.** `current/rate` was noted as `2/rate`, so nothing depended on `current`.
  After the driver had pointed it elsewhere, a rollback gave 40 for 21. Each link among a path's
  folders is now noted. That alone changed nothing, since a look at a folder is no input. So a link
  that the user can replace has its target as its version. Other links belong to the machine.
- **Too few exemptions.** `uuid.uuid1()` was refused, since two tiles tried to write
  `/var/lib/libuuid/clock.txt`. Each machine's state under `/var` is now exempt, and a creation that
  must fail counts as a look. `inspect.stack()` made the script an input, so Python's searches for
  source are hidden as its imports are.

## What it costs

The time from one empty native task to the next, over 900,000 tasks on one core, in development
builds (`opt-level = 1`), on a host with a load of about 70:

| | Before | With the library |
|---|---|---|
| First percentile, four runs | 1,050 to 1,070 ns | 1,210 to 1,242 ns, and once 1,522 ns |
| Median, five runs | 1,292 to 1,502 ns | 1,302 to 1,682 ns |

So a task that takes no path pays about 0.16 µs there: two uncontended locks and five calls that
set or read variables, but no system call. It took four locks at first; the gain from two was within
the noise. A release build was not measured. Libraries that import no file function could skip all
this, but that would be a guess again: Fortran's `write` opens `fort.11` by itself.
