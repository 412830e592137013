# NetCDF output on top of the Zarr store

**The problem.** Laboratories' tools read NetCDF. Converting 12 records of Zarr took 4-6 s, after the run, and output refused the 2-D coordinates that a tripolar grid needs.
[Zarr output](zarr-output.md) shows each record once because every change is a rename. A NetCDF file that grows cannot be changed by renames.

Only the last option was built.

| Option | Verdict |
|---|---|
| Append to NetCDF-4 through the library | A writer that dies can leave an HDF5 file unreadable, and readers' locks block it. The library is not safe to call from the publishing thread |
| Convert each period's records once it ends | Nothing can be read meanwhile, a single file appears only at the end, and the data is on disk twice |
| Workers write their rows into a classic file | The fastest. But they write before the commit, so a worker that wakes late could overwrite a resumed job's record, and nothing can take an open file from it |
| **Workers deposit shards as for Zarr, and the driver copies them into a classic file** | Chosen. Staging, tenures, the manifest, and the rules for resumes are the same code. All bytes pass through the driver |

**The order of writes** is the record, then the manifest, then the file's count of records, with a sync after each. A new file is hidden in the workspace until it has a count.
So a file never shows a record that the manifest lacks, and the next driver needs only to set the counts. A test stops the driver at each sync in turn.

**A paused driver** may hold a file open, which no rename can revoke. So it leaves a mark before it opens one, and checks afterwards that it still has its drafts.
A successor that finds the mark replaces that file by a copy. Copying at every takeover would be simpler, but would cost a whole file for each restart.

**CDO 2.5.0** reads the files, and finds the curvilinear grid, the mask, the calendar and the bounds. It warned of `iteration` as a field's coordinate, so that is named in a global attribute, which xarray also reads.

## What it costs

`bench/python/lab_files.py output` writes a record in every step, on four workers of one core. This was a debug build, and the host's 32 CPUs had a load of 50 to 65.
Writing and syncing 13 MB took 10-14 ms on its disk, and each byte is written twice. The target was 30 ms a record, and is missed.

| Milliseconds for a record of 13 MB | Wall time | CPU time of workers and their hosts |
|---|---|---|
| Zarr | 176-204 | 245-253 |
| NetCDF, with one writer as in Zarr | 127-163 | |
| **With bands of about 1 MiB, and a writer for each** | 74-100 | 124-134 |
| And a writer waits for its process's background save, instead of repeating it | 86-129 | 117-146 |

One writer spent about 40 ms of CPU time on a record, mostly in copies, so sharing that work was the gain. The wait lost, and was removed; see the commit "Have a writer wait for its own process's background save".
It did cut Zarr's times to 137-170 and 163-207 ms, so it may be worth another trial where records follow each other closely.
Each worker still needs over 30 ms of CPU time, since the items are copied about ten times between a field and its file. Going below that needs the gathering to be done outside Python.

Records of 130 MB took 596 and 783 ms, under a load of 160. The peak memory of a worker went from 67 to 306 MiB, and that of a host from 100 to 353 MiB.
The workers' own CPU time grew faster than the data, from about 35 ms to 590 and 930 ms.

## Why the CPU time grew faster than the data

These runs had eight CPUs to themselves, but shared the memory and the disk of a host whose load was 40 to 120. The build was again a debug one.
A record of 13 MB took 64-74 ms, with 39-58 ms of the workers' CPU time. One of 130 MB took 583-752 ms, with 1,180-1,600 ms. So wall time grows as the data does, and so does the hosts' CPU time, from 99-122 ms to 660-930.

| The roofline, in ms | 13 MB | 130 MB |
|---|---|---|
| Writing and syncing, which each byte needs twice | 22-26 | 94-150 |
| A copy into memory that is in use | 1.3 | 11 |
| A copy into fresh shared memory, which is then given back | 17 | 155 |

The disk alone therefore allowed no less than about 45 ms for records that follow each other at once.

The last row is the cause. Messages and staged records pass through a host's mailbox and the arena, which give a buffer's pages back as soon as it is freed, but for the first 1 and 2 MiB.
A tile's 1 MB fits in what is kept, and its 11 MB do not. At 130 MB, `perf` found 25% of all samples in the cores' `madvise` (18% in making huge pages), and 14% in their page faults. At 13 MB those were 1.6% and 0.8%.
If so, the cost of a byte has one step, at about 2 MB a tile, and does not go on rising. No third size was tried.

| Tried, each on top of the last | Wall time | CPU time | Verdict |
|---|---|---|---|
| At 13 MB, as it was | 66-74 | Hosts: 102-122 | |
| "Make two fewer passes over each NetCDF record" | 63-84 | 90-107 | Removed |
| "Have a writer wait for the save of its own record that is under way" | 59-78 | 85-101 | Removed |
| At 130 MB, as it was | 607, 752 | Workers: 1,183, 1,602 | |
| No huge pages, through a preloaded `madvise` | 479, 614 | 1,008, 1,511 | Not built. Small pages must be faulted in instead, and fields need huge ones |

The quoted names are those of commits. The guess that huge pages were most of the cost was wrong.
Keeping freed pages would remove the step, but would also keep the copies that each checkpoint makes, in every job. That was not tried.
The target of 30 ms is still missed. It needs one write of each byte, and gathering that does not pass through Python's hosts.
