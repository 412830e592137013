# A whole ocean model, against MPI

Our comparisons with MPI used kernels that we had written for the purpose. [The ocean example](../examples/ocean) is meant as the test that a modeller would set: a global, three-dimensional model
in Fortran, with `t(i,j,k)` arrays, real coasts, a tripolar grid and an iterative solver, under two drivers. Both gave the same bits on the first try, at every size and tiling. [The speeds](earlier-results.md#a-draft-of-the-fortran-ocean-against-mpi) are published.

## Choices that affect the comparison

| Choice | Why | Whom it favours |
|---|---|---|
| Chebyshev-type sweeps, as in POP2, and not conjugate gradients | They need only a maximum, every 32 sweeps. With dot products, MPI would need exact sums to match us, which no plain driver has | Both, but Stencil more, since its reductions cost more |
| Four sweeps for each exchange, with halos four deep | MOM6 does the same. A step still has about 60 exchanges in a row | The same |
| Loops skip the land at the ends of rows | It is less work for both. But MPI's slowest block is all sea, so only Stencil can turn that into time | Stencil |
| Equal blocks for MPI | That is what NEMO and MOM6 use. They also drop blocks that are all land, but of 32 blocks none is | Stencil, against a driver that balances land |

The kernels before the third choice are in the commit "Time the global ocean under Stencil and MPI". At half a degree on eight CPUs of a busy host, one run each, Stencil took 106 ms a step and MPI 95. After it they took 103 and 89.
We had expected a gain of a quarter. At that size there is none, because cores wait for each other in the solver.

## A compiler flag cost half of the speed

The first comparison gave 202 ms a step against MPI's 104, yet 80% of the profile was in the kernels. With `-fPIC`, GCC assumes that any exported function may be replaced when the library is loaded.
So it inlined none of the module's small functions, and could not vectorise the loops that call them. `stencil.build` now passes `-fno-semantic-interposition`, which gave 106 ms. Every Fortran module that a user had built paid this, and our C benchmarks did not, since their helpers are `static`.

## Where the rest goes

On 32 cores a stage of the solver takes 0.5 to 1 ms, though its tasks take tens of microseconds. The account puts 35% of core time down to waiting for halos at a quarter of a degree, and 57% at a half, with one worker and so no network.
Other tiles did not help. These are single runs, in milliseconds a step:

| | Automatic | Others |
|---|---|---|
| A quarter of a degree | 233, with 102 tiles | 257 with 63; 251 with 70; 275 with 162 |
| Half a degree | 96, with 45 tiles | 75 with 32; 74 with 48; 74 with 63 |

Our first guess was the waking of idle cores, and it was wrong. In single runs at one degree, a step took 43.6 ms as usual, and 41.5 with cores that never sleep, where MPI took 8.8. On 8 cores it took 27.5, against MPI's 16.8.
So more cores make it slower. That points at the worker's one lock, at about 14 µs a task, and splitting the host's cores among workers agrees: in single runs a step took 44 ms on one worker, 25 on two and 21 on four.
In a profile without symbols, one address took 21%, 9% and 5% of all time in those runs, as a spin on that lock would. Automatic tiles also come out too few for a small grid with a deep halo, since they are kept 24 halos wide.
Within tasks, on tiles of 48 x 48 x 40, cutting and filling strips took 11% of all time, and finding that land was already zero took 6% ([since reduced](layouts.md)).

## The model itself

Two instabilities showed only in long runs. With steps of two hours the Arctic blew up within 160 steps, so no step is now over an hour. And at half a degree a jet in the Makassar Strait passed 3 m/s, and blew up on day 59.
Viscosity now grows with speed, and that run then reached day 90, with its salt changed by 2e-16 of itself. We have run nothing longer at that size. The job had failed with "a loop had not converged", which was right but no help; the output's last record showed the place.
