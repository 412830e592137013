# Snapshots: what a Python kernel sees

**The problem.** A kernel runs later, and in other processes, than the line that launches it. The first version pickled
it once and then watched the names in its bytecode. An outside review got silent wrong answers from that with a computed
dictionary key, a DataFrame, an 80 KB array changed in place, a constant in an editable package, an environment variable and
a global random generator. The watch was a second, weaker description of what the pickler sends, so it would always miss something.

## One description of what is captured

The pickler now sets a *guard* on every object that it visits, so what is checked is what was sent. A guard covers one
object's own state and the identity of its children. Dictionaries, lists, closures, plain objects and arrays have guards in Rust.
Any other type is asked for its pickled form again, which is slow but needs no knowledge of the type.

Of the user's own modules, classes and objects, only attributes that some reachable code names are sent, unless that code uses
reflection. Sending everything was the first plan. It fails for the common model class whose driver appends to `self.history` at
every step, and it makes a rerun differ through `self.started = time.time()`. An attribute that is left out refuses any use.

## Large arrays

Microseconds to prove an array unchanged (real; `bench/python/unchanged_arrays.py`, [raw](../bench/results/unchanged-arrays.jsonl); busy host):

| Array | SHA-1 | CRC-32 | Comparing with a copy | Asking which pages were written |
|---|---|---|---|---|
| 80 KB | 82 | 34 | **1.9** | not used |
| 1 MB | 1,226 | 425 | 29 | **0.9** |
| 8 MB | 9,067 | 3,828 | 544 | **1.3** |
| 128 MB | 156,587 | 59,429 | 20,415 | **3.4** |

Comparing with a copy beats both hashes, and the copy is needed anyway. Linux 6.7 can report written pages (userfaultfd's
asynchronous write protection), which sees writes from C and from system calls too. It is used for private arrays from 128 KiB.
Elsewhere, and for mapped files, every byte is compared at each launch, so both ways remain in the code. Read-only flags would cost
nothing, and were not built: they reject reasonable scripts, and a view made earlier stays writable.

## Sending changes

Declaring a new kernel for each change cuts the block, misses the template cache and grows the schema for ever. Instead a new
image is compared with the kernel's earlier one of the same length, and the differing 8-byte words become parameters of the launch.
That needs no knowledge of what changed: a float, a small array and a new closure are all alike. Arrays over 4 KiB travel as
content-addressed pieces of 1 MiB. After every 16 MiB, superseded pieces are discarded. A worker drops them only when all its
partitions have passed that order, since it reads orders ahead of its tasks.

## What it costs

Microseconds for a launch of four tiny tasks on two cores: the driver's processor time, and the wall time of the whole system.
Release wheels of 80b0278 and of this design ran in turn, three times each, on eight reserved cores of a busy host
(real; `bench/python/capture.py`, [raw](../bench/results/python-capture.jsonl)). The target was at most 5 us more for a kernel that captures nothing.

| The kernel captures | Driver, before | Driver, now | Whole launch, before | Whole launch, now |
|---|---|---|---|---|
| Nothing | 1.4-1.8 | 2.3-3.9 | 25-39 | 31-42 |
| An object, a dict | 2.2-3.5 | 10.0-16.6 | 33-63 | 48-57 |
| An array of 80 KB | 1.7-2.0 | 4.8-7.3 | 28-60 | 47-53 |
| An array of 8 MB | 5.7-6.5 | 4.1-6.7 | 34-45 | 46-52 |
| An array of 32 MB | 17.7-18.5 | 4.8-8.1 | 39-42 | 36-47 |
| A DataFrame | 1.3-2.0 | 101-154 | 27-32 | 151-194 |
| A number that changes | 296-342 | 588-675 | 340-491 | 734-1,144 |

The old figures for arrays and the DataFrame are for checks that missed changes. The last row is for a whole snapshot at each launch. Since then, if
only floats in variables have changed, their bytes are patched in the image (`_shipping/floats.py`). That took the driver 33-62 us, against 341-536 for 80b0278
(real; a development build against the release, three runs each in turn, busy host). Each process still loads the whole image, so the whole launch took 714-878 us against 535-784.

## Kernels that change what they captured

*The reruns in this section, and the guess about the working directory in the next, were [replaced by a contract](kernel-contract.md).*

A kernel's process uses the same guards after each task. A change is refused if other code can read that object, or if a number was
rebound. Otherwise the task is run again on the used copy and on a fresh one, and must give the same results. Making captures
read-only would have been simpler, but scratch buffers and caches are ordinary NumPy style. One wrong guess: that reading changes
nothing. pandas and xarray rearrange their objects on `sel`, so for libraries' objects only arrays and labels count as visible changes.

## Settings

Environment variables and the working directory differ when a driver is run again, and statements must not. So a variable is sent if
the kernel names it, the script changed it, or it has the prefix of a package that the kernel uses. If the kernel computes names, all
are sent but those of the login session. The working directory is sent if the code seems to use files. Otherwise the kernel runs in
`/proc`, where a relative path fails. Of an installed package, the variables that the script or the functions it calls can name are sent.

## Changing kernels

Every benchmark above launches one kernel, and no real script does. A process wrote all its settings again whenever the next kernel's differed, and a call
of `np.exp` is enough for that, since the facts about the machine are among them. Each such task took 89-112 us in `Kernels.call`. Now a process remembers the state that each
set of settings led to, and writes only what differs: 4 us. A `lambda` or `partial` that is made anew at each step is also recognised, by its code and the identity of what it holds.

Microseconds for a launch of four tiny tasks on two cores (real; release builds in turn, three runs each, on a host with a load of 170; `bench/python/launch_cost.py`, [raw](../bench/results/python-launch-cost.jsonl)):

| The loop launches | Driver, 80b0278 | Driver, now | Whole launch, 80b0278 | Whole launch, now |
|---|---|---|---|---|
| One kernel | 1.7-2.2 | 4.3-4.9 | 32-39 | 41-49 |
| Two kernels in turn | 1.3-2.2 | 2.9-4.5 | 24-32 | 35-42 |
| A new `lambda` at each step | 302-390 | 3.1-5.0 | 313-411 | 44-53 |
| A new `partial` at each step | 236-419 | 4.1-6.7 | 244-442 | 44-54 |

So the target of 5 us is met in the driver, and missed for the whole launch, in which each core runs two tasks. About 1.5 us of a task is the guards that follow it.

## What remains

- Settings that an installed package keeps in compiled code, or deeper than three attributes, are sent only for the libraries
  listed in `_capture/settings.py`. An inherited environment variable that only compiled code reads is sent if an extension module holds its
  name, or the kernel uses `subprocess` or `ctypes`.
- A job's kernels can capture 224 MiB at once, because a joining worker gets the schema in one message.
