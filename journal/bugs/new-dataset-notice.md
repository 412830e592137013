# A kernel with an open NetCDF dataset was said to have changed in every run

Reports: new.

**How it showed.** A rerun or a resume of an unchanged script said that such a kernel "has other code, or captures other data".

**Cause.** Xarray pickles random ids for an open file and its locks, and those were in the kernel that the job declares.

**Fix.** The words of an image that hold such ids are parameters of its launches. Hosts get the same bytes as before. Fixed ids would let them take a file that they had opened earlier for this one.
With more than a dozen files, which would make launches long, the ids stay in the image. The launch then names that by a hash, and the declared kernel has a checksum of all else in it.

**Cost.** Up to 80 more parameters in each launch of such a kernel: about 18 for one file, and four for over a dozen. If a job from before this fix has a kernel that can read files and holds a fixed id of that form, its next rerun gets the notice once.
Nor does such a kernel get the notice if nothing but an id of that form has changed. If the id is data, a rerun is still refused, and a resume is told that its launches differ.

**Test.** `test_nor_is_one_that_captures_an_open_dataset` and the one that follows it in `python/tests/test_caches.py`.
