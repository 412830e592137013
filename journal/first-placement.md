# First placement: try several cheap orders and keep the best

**Problem.** Before any task has run, 24,000 partitions must go to 1,200 workers, with counts that
differ by at most one and as few links between workers as possible: each costs CPU at every stage.
It runs inside the replicated state machine, so every controller must get the same answer.

**Options.** Each method gives an order of the partitions, which is cut into runs. The score is cut
links plus pairs of workers that talk; lower is better. These are exact counts, from commit 74b1047
(`STENCIL_LAYOUTS=1 cargo test --release -p stencil-placement layouts -- --ignored --nocapture`).

| Job | Ids in order | Best strips | Coordinate bisection | Hilbert curve | Graph bisection |
|---|---|---|---|---|---|
| Sea with a continent, 8 workers | 96 | 56 | 53 | 66 | **51** |
| The same, 56 | 1,127 | **563** | 567 | 658 | 609 |
| The same, 1,200 | 28,431 | 14,583 | **14,533** | 16,573 | 16,600 |
| 160 x 150, 1,200 | 28,475 | **12,820** | 14,354 | 15,635 | 16,832 |
| 30 x 30 x 27, 1,200 | 51,350 | **32,360** | 35,872 | 35,612 | 36,482 |

*Strips* go up one band of tiles and down the next; where sizes divide, that is the grid's own tiling.
*Graph bisection* splits between two far-apart vertices and smooths the border by Fiduccia-Mattheyses
passes. It took 33 to 57 ms for 24,000 partitions (real, on a very busy host).

**Choice.** Grids try ids, strips and coordinate bisection; graphs try ids and graph bisection; the
score picks. METIS was not tried. Its counts are only nearly equal, where one partition too many
costs 5% of the run, and its answer would have to be the same on every controller's build.

**Wrong guess.** The Hilbert curve was expected to win on coasts. It never won, and was 10 to 29% worse
than the winner, so it was removed. Its other virtue, that it can be cut again by cost, lost too: see
[balancer.md](balancer.md).

## Weights and components

Counts were the wrong measure for graphs with hubs, and a worker could get nothing but one component of a coupled model.
All the methods now cut by weight (`layout/division.rs`), from the driver's hints or from degree, and each component is
placed by itself (`layout/estimates.rs`). That took the coupled benchmark from 0.52 to 0.75 with no move at all. Degree
gained nothing measurable on the benchmark of hubs, since the balancer corrects that job within a second either way.

## Later moves that know no costs

A lost or drained worker's partitions are spread by water level: nobody rises above the level that a
perfectly even spread reaches, and within that each goes to the worker with most links to it. Counts
mislead once the balancer has run, since the worker with the fewest partitions has the hottest ones. So a
member carries a *fill*, which a balancing patch resets to the fair share.

## Several workers on a machine

Runs were dealt to members in order, so a machine's workers got a stretch of one strip. Now the runs are placed on machines by
the same methods, with runs for vertices (`layout/machines.rs`). On a 200 x 120 torus with 60 machines of 20 workers, the worst
machine had 42 pairs of neighbouring workers with other machines, and now has 18, the least possible. These are exact counts.
With 4 or 8 machines it was 18 already, by luck, so the runs in [crowded-machines.md](crowded-machines.md) show no gain from it.
If workers differ in cores, runs cannot change places, and are only dealt machine by machine.
