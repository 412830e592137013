# A new copy's constructor read a later version of its file

- **Found by:** an independent tester (a model).
- **How it showed:** After the script rewrote the file and workers were killed, the answer was 216 in place of 100.
- **Cause:** Only `stencil_init` and set-up calls had their files kept.
- **Fix:** Loading a library counts as a set-up call too. A file that a kernel reads on its first call is still not kept. In the reference run, an audit still refuses a job that rewrites a constructor's file.
- **Cost:** What constructors read counts towards the files that a job keeps.
- **Test:** `test_every_copys_constructor_finds_the_first_ones_file` in `python/tests/test_native_set_up_like_c.py`.
