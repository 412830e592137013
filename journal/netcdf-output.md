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
