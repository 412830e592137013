# The driver read files that its kernels had not yet written

Reports: driver 17.

**How it showed.** Kernels saved their tiles. The driver found none with `glob`, or read the last step's if `np.save` added the extension or the kernel was in C. The exit code was 0.

**Cause.** The driver waited only when it opened a file whose name or extension a Python kernel had as a string.

**Fix.** It also waits when the script lists a folder, and when a name that it opens, searches for or gives to a program is made of numbers and of parts of a kernel's strings (`_shipping/file_names.py`).
Imports, and listings that packages make, do not count, since a rerun makes those at other steps. Only a launch of the present iteration ends a block, so a driver that has skipped steps ends the same ones.

**Cost.** More waits. A script that now waits in the middle of an iteration has other blocks than before, so its earlier exports are refused unless it declares its state.

**What remains.** Python announces neither `os.stat` nor what compiled code opens, and other threads cannot wait. Waiting after every launch that can write would end running ahead for every library that has a log, and change the blocks of all their exports.

**Test.** `test_the_driver_waits_for_files_that_kernels_write`, in `python/tests/test_input_files.py`.
