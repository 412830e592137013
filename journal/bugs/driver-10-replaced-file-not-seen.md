# Workers went on reading a file that was replaced

Reports: driver 10.

**How it showed.** After `job.wait()` a driver replaced an input and opened it again, as a memory map or a Zarr dataset. Kernels went on seeing the first contents.

**Cause.** The new snapshot had the same bytes as the old one, so each host used the copy that it had loaded, with its old mapping or data.

**Fix.** A snapshot that holds a mapped file, or a dataset that is read on demand, ends in random bytes. They are no part of its fingerprint, so reruns and exports are not affected.

**Cost.** Hosts open such a file again whenever the kernel's snapshot is taken again.

**Test.** `test_a_file_that_is_replaced_and_opened_again`, in `python/tests/test_input_files.py`.
