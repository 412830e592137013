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
