# The C and Fortran interface

**The problem.** A scientist's kernel gets arrays whose type and rank the compiler cannot check against a
Python script. A mismatch must give a message, not a crash, and nobody will write error handling for it.

**Options.** None of these was timed; the choice is about mistakes.

- *Hand over a struct of arrays.* Its layout becomes the interface, and nothing is checked.
- *Accessors that return null or a status.* One forgotten test is a segmentation fault.
- *Accessors that do not return on a mistake.* They unwind through the kernel's frames to the worker. This
  needs unwind tables, which compilers on Linux emit by default; without them the worker aborts, and the
  crash is still pinned on the task. **Chosen.**

The calls are a table inside the task, so a library links against nothing. The version is a symbol, weak in
the header and strong in the Fortran module, so the two can share a library. Success is `0x600D`, because a
function that gives up half way tends to return 0.

**Traps.**

- `dlsym` searches a library's dependencies, and the C library exports `step` and `advance`. A kernel must
  lie in the same file as the version symbol, and `stencil.build` links with `-Bsymbolic`.
- gfortran 12 cannot `associate` a name with the result of a function defined later in the module, which is
  why the table is held by value.
- Nothing stops C from writing to an input. Protecting pages would cost two system calls a task, so inputs are
  hashed before and after instead. Workers at first did so only for a kernel's first 16 tasks,
  and [missed later writes](bugs/new-late-write.md).
- The first crash reporter for the reference run kept one global place. The reference runs tasks on many threads.

**Wrong answers that the reference run shared.** Comparing a cluster with the reference run cannot see these, since
both load and call kernels alike. They were found by checking against plain NumPy.

- `stencil_send` took `class(*)` items, and gfortran 12's `transfer` of those ignores strides: `u(1, :)` sent the
  wrong cells. It is now one procedure for each type, which also checks the type against the outbox's.
- A rebuilt C++ library read the old one's `inline constexpr` table. GCC makes such symbols unique in the process,
  and neither `RTLD_LOCAL` nor `-Bsymbolic` stops that. `-fno-gnu-unique` would mend only what `stencil.build`
  compiles, and is GCC's alone, so `Library` makes the symbols weak in the bytes that it ships.
- With GCC 12, `-Ofast` links in an initialiser that turns on flush-to-zero in the thread that opens the
  library. Workers outlive jobs, so later jobs would depend on which thread ran a task. The modes are now put back.
