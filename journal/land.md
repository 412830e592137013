# Land is hidden in place, and a rewritten field must still be scanned

**Problem.** A task that reads a field's halos must find its land zero, or the answer would depend on which tiles were left out as all land.
Commit 46e52b2 did that afresh in every task. A memory-bound C kernel with a continent took 1.25 to 1.7 times as long on 16 machines as
under 80b0278, which did not hide land, and hiding took up to 12% of a step on one host. A profile and a reading of the code showed three costs.

| Cost in 46e52b2 | Now |
|---|---|
| Each task searched the mask for its tile's land, once for each field, even in tiles that are all sea | Searched once for each partition and channel |
| Each task scanned the land of each field, even of one that never changes | Scanned again only after the field is written, as a comparison with a page of zeros (now [inline](layouts.md#what-levels-first-costs)) |
| If a kernel had written on land, each task copied the *whole* field into fresh memory | The land alone is set aside, made zero in place, and put back after the task |

The reference run still makes the copy, since that is plainly right, and so it checks the worker's way.

**Figures.** Real, eight CPUs of a busy host, the `land` case of `bench/mpi/compare.py`. Searching took 2.1% of the samples and now takes none.
Scanning took 3.6% before and 5.1% after, of a step that fell from 7.2 to 6.3 ms in that one pair of runs. With the kernel changed to compute on
land too, on automatic tiles, five alternating pairs gave 14.7, 9.9, 10.0, 15.0 and 14.0 ms before, and 10.0, 13.3, 9.9, 7.5 and 11.8 after. The host's
noise is as large as that gain. [real-kernels.md](real-kernels.md) has the comparison with 80b0278 and MPI.

**What we hoped for, and why it is not possible.** The plan was to remember that land is zero, and never to look again. But a kernel is given
a pointer, and may write anything on land, so a field that is written in every step must be scanned in every step. That is 5% of the `land`
case with 98 tiles, and 8% with 24. Two ways around it were rejected on paper.

- *Hide only the land within a halo's depth of the sea.* On automatic tiles no sea cell depends on deeper land. But a kernel that diffuses zeros
  leaves zeros there, and a script may rely on that, as `abs(u).max()` does. Its answer would change.
- *Protect the pages that hold only land.* Runs of land are far shorter than the huge pages in which fields lie.
