# A rebuilt f2py module was ignored, or mixed with the old one

Reports: compiled 3.

**How it showed.** A driver was run again with a rebuilt module. Workers that had lived on ran the old code, and new ones the new. So they did for a package that had been installed anew, and for a library that a kernel loads with `ctypes`.

**Cause.** A Python process loads a module only once, and hosts outlive drivers.

**Fix.** Each image carries stamps of such code, outside its fingerprint: a checksum of an own module and of the own libraries that it links to, the time at which a package was installed, and for `ctypes` the driver itself. A host that has seen another stamp answers `Outdated`, and its worker starts a new one.

**Cost.** The wire format between workers and hosts has a new reply. Hosts start again once after such a change, and after every new driver if a kernel uses `ctypes`.

**Test.** `test_a_driver_that_is_run_again_brings_its_rebuilt_code` in `python/tests/test_installed.py`.
