# Copies of NetCDF overwrite each other's records (still open)

Reports: rest of engine 3.

**How it showed.** Two processes kept one classic file open, took turns to write steps 0 to 3, and synced each. Nothing failed, and the file lacked steps 0 and 2.

**Cause.** Each copy of the library has its own buffer and count of records. It fills all records from that count up to the one that it writes.

**Tried, and not kept.** Each was a wrapper in C round the kernel, on a real cluster, and none was built into the worker. They need NetCDF's private `read_numrecs`, and the layout of its record of a file.

- *Refresh each copy.* Before a task it dropped its buffer and read the count again, and after it, it synced. That mended tasks that take turns, also if they never sync. Tasks that ran at once still lost 3 to 127 records of 1,000, in five runs of five. And a kernel that writes at the file's count of records, and is killed before any checkpoint, had steps 0 to 3 twice. Today it has each once.
- *The same, with the file locked during the task.* That kept all 1,000 records, but repeated those steps too. A kernel that takes the file's lock itself, and is right today, never got it.
- *No sync after a task, a lock in another file, and a refresh only if the file has more records than the copy knows of.* That broke neither of those kernels, and mended the case above. But records were still lost if the kernel did not sync, if the dimension had a fixed length, or if tasks ran at once (42 of 1,000).

A refresh is also outside any lock or thread of the kernel's, where [a mere sync damaged files](engine-3-buffers-of-libraries.md). So even the third would be safe only in a copy that is shipped with kernels that have no threads, and the attempt to recognise those failed. It was not tried there, or with NetCDF-4. Nor was closing the file and opening it again behind the kernel, which holds its number.

**Test.** `copies_of_netcdf_overwrite_records.py` in `testing/known_issues/engine` shows it.
