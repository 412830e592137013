# A rank's checkpoint is its memory

## The problem

An MPI model must survive the loss of a machine with no change to its source. Its state lies in COMMON
blocks, on its stack, and inside libgfortran and HDF5, so only its memory describes it. A prototype showed
that MITgcm can continue from a copy of its memory.

## The options

- **Overwrite the data of a new process that has the same layout.** The prototype did this. It needs address
  randomisation off, which containers may forbid, and the kernel must put every library, the stack and the
  vDSO in the same place. So a rank could not count on moving to a machine whose kernel had been upgraded.
- **Use CRIU or DMTCP.** The first needs privileges. The second brings its own coordinator, and must be
  installed on every machine. Neither was tried.
- **Replace the whole address space.** This was chosen. The new process checks the image, and plans a list of
  system calls that unmap everything, map the saved regions and read their pages. A loop of about thirty
  instructions, copied to spare addresses, makes those calls. So all decoding is ordinary Rust, and can be fuzzed.

The vDSO belongs to the kernel, but the C library keeps pointers into it. Moving the new one to the old
address would work only under the same kernel. Instead the image has a copy of the old one, and the restore
writes a jump at the start of each function. Only one kernel was at hand, so a move between two is untested.

A rank could also fork, and let the child write the image. That was not built: a model rewrites most of its
pages in each step, so it would pay for a fault and a copy of each in place of the pause.

A processor must have the same maker and instructions, and not merely more of them. Libraries choose their
code as they start, and makers differ in approximate instructions such as `rsqrtps`.

## The costs

The floor is one plain `write` of the same bytes to a file in memory. These are milliseconds of CPU time in
three runs of a debug build, on 32 cores at a load of about 90.

| Heap | Image | Plain write | Save | Start and restore |
|---|---|---|---|---|
| None | 0.33 MB | | 9.2, 1.3, 1.2 | 9.0, 8.0, 8.8 |
| 268 MB | 269 MB | 215, 186, 143 | 255, 165, 160 | 357, 330, 330 |

The first save hashes the program and its libraries. A restore reads the image twice, since it checks the sum
before it gives up its own memory. Pages that are untouched, zero or the same as in their file are left out.

## What failed

- The first writer joined neighbouring pages of two regions into one run, which the decoder refused.
- Listing the mappings allocates memory, which can change them. So the listing is repeated until it describes
  itself, and nothing is allocated from then until the last page has been written.

## Evidence

The tests restore one process twelve times in a row as an ordinary user, with and without random addresses.
libFuzzer ran the decoder on 4.8 million inputs in two minutes, and found nothing.
[mpi-files.md](mpi-files.md) describes a run with NetCDF and OpenBLAS.
