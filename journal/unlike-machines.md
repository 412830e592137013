# Machines that are not alike

**The problem.** With NumPy's vector instructions disabled on one machine of four, `exp(sin(u))` differed from the
reference run, with no fault and no rule broken. Real clusters mix processor generations. The right answer is what
plain NumPy gives on the driver's machine, so workers that merely agree with each other are not enough.

**Options.**

- *Admit only machines with the driver's processor and versions.* One security update to the C library would
  empty the cluster, and the many kernels that only add and multiply would lose machines for nothing.
- *Hold everything to the oldest instructions.* All machines then agree, but not with NumPy in the driver, which has
  picked its code before Stencil is imported.
- *Compare only what a kernel uses; adapt where possible; otherwise leave the machine out.* **Chosen.**

**What a kernel uses.** For a native library that is its table of imports. Each maths function in it is run on 50,000
arguments, and the results are hashed. That sees the C library's choice of fused multiply-adds, and ignores updates that change
nothing. Other linked libraries are compared by their contents, and by the vector instructions that they may choose by.

For Python it is the names, operators and packages that the shipped code can reach. A name of NumPy's or `math`'s
counts as inexact unless it is on a list of exact ones, so an unknown name costs machines, not bits. An inexact kernel
carries the driver's NumPy version and dispatch targets, its OpenBLAS core, samples of the maths functions, and the versions
of its packages. Small packages are also compared by their source, since a laboratory's own rarely change their number.

**When.** The comparison happens when a process loads the kernel, before its first task. So spares, replacements and
machines that join late need no path of their own, and the controller needs to know nothing about processors. A Python process that
differs asks to be started again with `NPY_DISABLE_CPU_FEATURES`, `OPENBLAS_CORETYPE` or `GLIBC_TUNABLES` set or cleared. If
it still differs, the job records the machine as unlike, and rolls back without it. The price is one rollback, usually in
iteration 0. The machine still holds checkpoints, and other jobs still use it.

**Wrong guess.** Every Python kernel first counted as inexact: shipping always adds the name `matvec`, which
NumPy 2.2 made a function, and `task.partition` looks like `np.partition`. A test now pins an exact kernel.

**What remains.**

- Older processors were imitated by disabling instructions. No run has used two real generations.
- A native kernel's machine is left out, not adapted, since the C library picks its code when the worker starts.
- Names do not show types, so complex numbers that no name, constant or captured value reveals are [noticed only when a task uses them](bugs/new-hidden-complex.md).
- The facts are part of the shipped code. A driver with inexact kernels that is run again on an unlike machine has changed, and is told so.
  A submitted one is then tried on other machines. With declared state it goes on, and the new machine defines the last bits from there.
