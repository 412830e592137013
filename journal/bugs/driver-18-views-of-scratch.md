# Some views of a work array arrived as copies

Reports: driver 18.

**How it showed.** A kernel filled declared scratch, and read zeros through a sliding window or a masked array that had been made over it. So it did through `as_strided`, a record array, a `memoryview` or a subclass of the user's.

**Cause.** The search for a view's base stopped at anything but an array, and subclasses were pickled by NumPy, which copies their items.

**Fix.** `introspect.root` goes through NumPy's stride tricks and through `memoryview`. An array of a subclass whose items or mask lie in scratch travels as a view of a plain one (`_shipping/subclasses.py`). Scratch in a `bytearray`, an `array.array`, an array of ctypes or a writable `mmap` that the kernel also reaches in another way travels as views of all of that buffer (`_shipping/buffers.py`).

**Cost.** A snapshot with such a subclass takes one more pass. Fingerprints of kernels that capture such views have changed, so an earlier export of one, with no declared state, is said to differ.

**Test.** `test_a_view_of_scratch_stays_a_view` and the three that follow it in `python/tests/test_captured_objects.py`.
