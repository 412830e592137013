# Forcing: who knows which records a tile holds

**The problem.** A trial of a laboratory's daily jobs found that forcing worked only through `field.read`. That makes the driver wait for each record, and cost 90-116 ms for one of 0.8 MB,
where a kernel that called `netCDF4` cost 12. Finding the file, converting its calendar and interpolating were left to the script, and another grid was refused.

**Where do the two records around a time live?** Only the last option was built.

| Option | Verdict |
|---|---|
| In each process, as a cache of open files | HDF5 locks a file that is open, so the script could not replace it. A task that hits the cache reports no file, so the ledger would miss its use |
| In two fields, and the driver launches a read when the time passes a record | The driver's account would have to be saved in restart points. It would still be wrong, silently, after a branch that is not taken, a tile that is added, or a resume with other files |
| **In two fields, with a third that says which records they are** | Chosen. Every call is the same launch, whose only parameter is the time. So it replays one template, and the time may be a value that only the workers know |

The price is a Python task for each tile and call, and that every checkpoint holds those fields. Tags are kept for each column and not for each tile, since a job with arrays cannot be resumed on other tiles.
A tag is a digest of the file's path, times, coordinates and weights, so a resume with other files reads them at once.

**A changed file** is found in three ways. Tasks open the file even when they use a cached chunk, so the ledger has its version. They return a checksum of what they have read, which a replay must repeat.
And they compare its times and coordinates with a digest from the driver, which covers a change before the first task has seen it.

**One field for every result** would make `launch(k, wind.at(t), wind.at(t + dt))` pass the later time twice. A field for each call would grow without bound. So `at` returns a view, which the next call invalidates.

**Reading ahead** is a hint to the system (`posix_fadvise`). A thread cannot read the next record, since the NetCDF library is not safe to call beside a kernel that uses it, and its files would be charged to whichever task was running.
The hint supposes that records lie in order. Its gain has not been measured: all files here were in the page cache.

**Weights** are indexed by the driver in blocks of 65,536 links, each with a digest and its range of target cells. A tile reads the blocks that reach it. With files from CDO 2.5.0 (bilinear, conservative, nearest,
and an unstructured source), heights of up to several thousand metres differed from CDO's own remapping by at most 0.005 m. The source was packed, and is unpacked in single precision.

## What it costs

`bench/python/lab_files.py` gave these, on four workers of one core, with a debug build. The host's 32 CPUs had a load of 50 to 190, so wall times are inflated and vary by a factor of two.

| Milliseconds for a record and its six steps | 0.8 MB | 8 MB, one run |
|---|---|---|
| No forcing | 6-11 | 62 |
| No forcing, but the driver waits for one value | 31-49 | |
| A kernel that keeps the file open | 12-20 | 66 |
| `grid.forcing` | 30-53 | 102 |
| `field.read`, with each tile decompressing the record | 92-119, and once 542 | |
| `field.read`, with each process decompressing it once | 61-88 | 293 |

The target for `read` was 15 ms, and is missed. It promises to wait until the tiles are read, and a wait alone cost more than that here.

The ocean example's wall times varied from 1.8 to 7.5 s for a simulated day, so only CPU time says anything. At one degree its workers use 5.8-7.4 s for a day.
One call a day added about 0.07 s in Python hosts, or 1.1%. A call in every step added 0.19-0.24 s, or about 3%, and 2.1% at half a degree. The target was 2%.
Under half of such a task is the kernel; the rest is the host's checks. A built-in kernel for the weighted sum would remove those, and has not been tried.

**A wrong guess** was that what a kernel captures costs nothing once it is shipped. Its guards are tested at each launch and after each task, so a call took 1.1 ms with 10 files and 16.6 ms with 1,000.
The plan now travels as bytes, and those times are 1.3 and 1.9 ms.

Through weights from 320 by 640 cells, a record took 22 ms for a grid of 64,800 cells, and 25 ms for ten times as many. A host's peak memory was 100 and 121 MiB.

## Opening the file less often

A profile of `field.read` showed that each host spent about as long opening the file as decompressing the record, which takes 3.1 ms. In a cluster an opening costs more, since the worker is told of each use of the path.
So a process that is asked for the record after its last one now reads up to 8 MiB of records at once. Variables share that room, so that many cannot drop each other's. Forcing uses the same code.

These are four runs each, with a debug build, on eight reserved CPUs of a host whose load was about 240. A wait alone then took 14-35 ms, so only the CPU times are clear.

| Milliseconds for a record of 0.8 MB and its six steps | Wall time | CPU time of four hosts |
|---|---|---|
| As it was | 47-53 | 72-75 |
| **Several records for each opening** | 29, 33, 44, 59 | 31-39 |
| And the commit "Have the driver read its own copy of a record before it waits, and not after", in two runs. Removed | 31, 37 | 33-34 |

**The roofline.** Under a load of 55, the steps and one wait took 12-13 ms, and `read` as it was took 39-41. While `read` promises to wait, the least is that wait and one decompression, or 15-16 ms.
The driver then still opens the file twice and decompresses the record itself, to compare it, which took about 10 ms under a profiler. The target of 15 ms is still missed. `grid.forcing` has neither cost.
