# Coupling: grids overlay their partitions

**The problem.** A trial of a laboratory's jobs coupled two grids only with fixed tiles, a regridder made by hand, and no tile of land. A tile's id was its partition's, and a mask left
that partition out of the whole job. So an atmosphere was refused beside an ocean. A launch on the smaller of two grids failed in the partitions beyond it.

**How do two grids share a job?** Only the last option was built.

| Option | Verdict |
|---|---|
| Each grid has its own range of ids | The cleanest: land takes no memory, and is nobody's neighbour. But it changes the stored grid, exports, placement and ghost zones. And scripts rely on two like grids sharing their partitions, so both ways would remain |
| Workers skip a task whose tile is all land | They do not know which those are. A left-out tile is not marked as land, so that an edit can flood it |
| **Ids overlay, and the client narrows each launch to a subset** | Chosen. No stored type changes, and a job with one grid issues the statements that it did |

A tile that nothing writes stays zero, which is how land reads. So the launches that load an export are narrowed too: kernels may have written land in a coastal tile, which on other tiles lies in one that is left out.
Automatic tiles had refused all subsets, and fusion and ghost zones relied on that. They now leave such launches alone, and the refusal of a script's own subsets has moved to the client.

The price is that such a tile takes memory, that its grid loses those two optimisations, and that the pieces with one number move together. None of that has been measured.
Two cases would show the overlay, and are refused: a launch with fields of grids that leave out different tiles, and messages through a grid whose land is in the job.
A third was overlooked at first: such a tile is exported as zeros, which a resume with a wider mask took for data. The job now lists those tiles in its exports, and that resume is refused.

**How do cells reach their readers?** The first plan was the trial's: one launch packs messages, and another applies the weights. An export may be cut between them, so the mailbox would bind a resumed job to its tiles.
[Meshes](meshes.md) needed halos by lists of indices anyway, and with those a call is one launch with no state.

**Where do the weights live?**

| Option | Verdict |
|---|---|
| The kernel captures them | Every host would hold all of them |
| Workers read the file, as for [forcing](forcing.md) | The driver must read it all anyway, for the lists. Every tile in a row would read the same blocks, after each move, and the file would have to stay |
| **In a list field** | Chosen. They move and are saved with their partition. A resumed job keeps its own upload of them, so its tiles and weights may differ |

## What it costs

`bench/python/coupling.py` maps both ways and takes a step on each grid, on four workers of one core. These are two runs each, and one without regridders, with a debug build on eight reserved CPUs of a host whose load was 40 to 60.
Every result had SciPy's bits.

| | 83,000 cells | Ten times as many |
|---|---|---|
| Weights | 287,000 | 3,017,000 |
| A step, in ms | 3.5, 3.8 | 27, 40 |
| The same without regridders | 1.2 | 6.7 |
| CPU time of workers and hosts in a step, in ms | 16, 16 | 88, 122 |
| Serial NumPy and SciPy, in ms | 0.7, 0.8 | 10, 13 |
| Declaring both regridders, in s | 0.5, 0.7 | 1.6, 5.3 |
| Peak MiB of a worker, and of a host | 62, 68 | 110, 104 |
| Peak MiB of the driver, and of a controller | 192, 126 | 380, 500 |

The trial's own regridder took 5.3 ms a step, on another day. One process with SciPy is still three to five times as fast as four workers here.
At the larger size a weight costs the hosts 17-25 ns, since NumPy gathers, multiplies and adds in three passes, where SciPy's whole step takes 3-4 ns for each.
A built-in kernel should come near that. It was not built, since models usually couple once in many steps.
