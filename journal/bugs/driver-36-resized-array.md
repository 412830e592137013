# Resizing a captured array crashed the driver

Reports: driver 36.

**How it showed.** After `record.resize(n, refcheck=False)`, the next launch died of a segmentation fault.

**Cause.** The guard on an array's bytes holds a view of them, but `resize` frees them all the same.

**Fix.** The guard compares the address and size of the array that owns the bytes before it reads them (`crates/python/src/memory.rs`).

**Cost.** One attribute is read for each captured array at each launch. Without `refcheck=False`, NumPy still refuses to resize an array that a snapshot refers to, and names that option.

**Test.** `test_a_captured_array_may_be_resized` in `python/tests/test_captured_objects.py`.
