# A kernel with a progress bar leaked threads, or was refused

Reports: found in the review of driver 6.

**How it showed.** A kernel that used `tqdm` started one more thread each time that its process had run another kernel. That began with the fix of driver 6. If the script had anything called `monitor`, the kernel was refused instead, as it was at c052d20.

**Cause.** The class keeps its thread in the attribute `monitor`, which was `None` in the driver. That was sent like a setting, and put back at each change of kernels.

**Fix.** While that attribute is `None` in the driver, hosts keep their own, unless the script or something that it calls assigns it too.

**Test.** `test_a_host_keeps_what_a_class_makes_with_its_first_instance` in `python/tests/test_installed.py`.
