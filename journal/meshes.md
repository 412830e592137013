# Unstructured meshes

## The problem

Diffusion on 127,000 nodes gave the right bits at commit 2c8e4fa, but its script had to partition, number and pack the mesh by hand.
Its lists had no `read`, `to_xarray` or output, and its exports could not resume on other partitions.

## Where the exchange lives

Only the last option was built. The others were rejected on paper, so they have no figures.

| Option | Verdict |
|---|---|
| Lists and messages, with built-in kernels that pack and unpack | It changes no stored type. But unpacking is a write, so the driver would have to know when halos are current, in loops and after restart points too, as templates already do. Otherwise a constant field would be exchanged at each step and saved in each checkpoint |
| A grid of one axis, in an order that does not depend on the parts | Exports would resume for free. But tiles are even, and a coast or a patch of quadrilaterals changes the ratio of nodes to faces. The nth tile of nodes would drift away from the nth tile of faces |
| A topology of index lists, and a layout of rows | A halo is an ordinary channel, with no further task. [Regridders](coupling.md) use the same lists |

It costs three variants in stored types, and so format 3. Every worker also holds every part's lists, at 4 bytes for each row of a halo.
An output's kernels capture 4 bytes for each row of the mesh, so the limit on captured data would refuse one of about 58 million rows.

## Smaller decisions

- **METIS, from the crate `metis`.** It is compiled from source with no libclang, also by Zig for the wheel, and `Cargo.lock` fixes its version. A driver that is run again must find the same parts, which a package from pip would not promise.
  I had assumed that a seed made it deterministic. But it draws from the C library's `rand`, which the script's threads share. So the Python module has a hidden `rand` of its own.
- **Two more rows end each halo.** In NumPy an index of -1 would silently pick the last row of the halo, which depends on the parts. It now picks zeros, and a neighbour beyond the halo picks NaN.
  At first, reports of a failed kernel blamed that row of NaN.
- **A halo is whole rings of faces.** That is more nodes than diffusion reads. Sending only those gained nothing: 5.7, 5.2 and 5.8 s, against 5.6, 5.5 and 5.8. So the simple rule stays.
- **Exports hold rows part after part, with their global numbers.** Writing them in the user's order would need a shuffle among nodes. The loader picks rows by number, so it does not rely on METIS.
  Two divisions can have parts of equal sizes, so exports compare a digest of the owners.
- **The first index is never guessed.** In MPAS, 0 pads rows that count from 1. Taken as node 0, it gives twelve pentagons a sixth corner, and nothing else looks wrong.
  So cells with no `start_index` are refused unless node 0 is among the first three corners of some face.

Eight UGRID files, three of MPAS and one of ICON, from the tests of UXarray, were all accepted. FESOM's, which is one of the eight, was first refused with the advice to transpose it.
MPAS's `edgesOnEdge` fits in one ring. `ugrid-checks` found one needless attribute in an output, which was removed.

## Speed

`bench/mpi/mesh.py` runs `examples/mesh` with 47 levels, and compares digests. The MPI program has its own parts from METIS, and the smallest halos.
Both had the same 8 CPUs of a virtual machine whose other 24 had a load of 50 to 160. MPI's own time varied by half, so these figures are rough. They are ms for a step of two exchanges, from a release build.

| Nodes | Stencil's cluster | Stencil | Open MPI | Ratio of medians |
|---|---|---|---|---|
| 125,260 | 4 machines of 2 cores | 6.4, 6.1, 5.9 | 4.3, 4.5, 4.4, over TCP | 1.40 |
| The same, later | | 5.4, 6.0, 5.9 | 4.9, 4.9, 4.7 | 1.19 |
| The same | With 32 parts and not 61, and no balancing | 5.6, 5.5, 5.8 | 5.4, 6.2, 6.0 | 0.92 |
| The same | 1 machine of 8 cores | 4.8, 5.3, 4.8 | 5.1, 7.0, 5.6, over shared memory | 0.86 |
| 1,252,243 | 4 machines of 2 cores | 49.6, 46.2, 43.1, 48.8 | 47.5, 49.2, 51.5, 49.9, over TCP | 0.96 |

So the small mesh misses the target of 1.0 with the default settings. I first blamed the width of vectors, but MPI took 4.4 to 4.5 ms at either width.
In the slowest run (7.1 ms), 31% of the CPUs' time was idle, and the balancer made three patches for imbalances of 22% to 89%. In single runs with 32 parts, a step took 7.5 ms with balancing and 6.1 without,
5.9 on one machine, and 4.2 under MPI. So neither of the good rows is certain. In a fast run on one machine, 89% of the time was in the kernel and `memmove`, and 4.5% in Stencil's own code.
A quiet host must settle this.

| Two runs at each size | 125,260 nodes | Ten times as many |
|---|---|---|
| `job.mesh` and one table | 0.34, 1.0 s | 4.7, 7.1 s |
| The driver's peak memory | 206 MB | 967, 894 MB |
| The workers' memory, without their Python hosts | 279, 269 MB | 1,085, 1,081 MB |
| One record of NetCDF, flushed | 0.42, 0.56 s | 7.7, 3.8 s |
| `read` | 0.17, 0.34 s | 1.9, 1.2 s |

Each part reads the spans of a file that have its rows. If a mesh is numbered at random, every part therefore reads the whole record, a span at a time.
