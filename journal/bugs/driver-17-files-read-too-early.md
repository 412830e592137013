# The driver read files that its kernels had not yet written

Reports: driver 17.

**How it showed.** Kernels saved their tiles. The driver found none with `glob`, or read the last step's if `np.save` added the extension or the kernel was in C. The exit code was 0.

**Cause.** The driver waited only when it opened a file whose name or extension a Python kernel had as a string.

**Fix.** It also waits when the script lists a folder, and when a name that it opens, searches for or gives to a program is made of numbers and of parts of a kernel's strings (`_shipping/file_names.py`).
Imports, and listings that packages make, do not count, since a rerun makes those at other steps. Only a launch of the present iteration ends a block, so a driver that has skipped steps ends the same ones.
Python announces neither `os.stat` nor what `netCDF4`, `h5py` and `zarr` open, so one function of each is wrapped (`_shipping/silent_looks.py`). Folders that exist do not count, nor does a bare word such as `STOP` in a library.

**Cost.** More waits, and a second `stat` for each that the driver makes while a kernel may be writing. A kernel that waits for what the driver does after its launch may now hang, as it does in plain Python. The first version had [two faults](new-waits-for-files-changed-the-record.md).

**What remains.** Another thread cannot wait, since it would end a block at whatever launch the driver has reached. Other compiled readers pass nothing that could be wrapped for all of them.
Waiting after every launch that can write would end running ahead for every library that has a log.

**Tried, and undone.** Three answers were coded for another thread that looks at a name which a pending kernel may write: to refuse, to wait for what has been issued, and to end the block and wait. The second still found no files, since the launch had not been issued.
All three broke a script that is right today, in which a pool reads the last step's file while the next step writes its own. The names cannot be told apart, so the first refused it. The other two failed it, since its two threads then used the job at once.

**Test.** `test_the_driver_waits_for_files_that_kernels_write` and `test_the_driver_waits_although_python_announces_nothing`, in `python/tests/test_input_files.py`. `h5py` was tried by hand.