# A kernel that used SymPy took minutes to launch

Reports: found in the review of driver 6.

**How it showed.** Four launches of a kernel that called SymPy, or unyt, which imports it, had not ended after 100 s.

**Cause.** The walk through installed code reached over 10,000 functions, several times for each snapshot. The cache of their names held 8,192, so each was disassembled every time.

**Fix.** The caches hold any such walk. It does not enter SymPy, NetworkX, Dask or IPython, of which the plain data near the script is sent, as before that walk.

**Cost.** The first snapshot for another package of that size still takes seconds.

**Test.** `test_a_second_walk_through_a_large_package_reads_no_code_again` in `python/tests/test_installed.py`.
