# Copies that do not fail together

## The problem

Stencil knew nothing of racks. Three of twelve machines were destroyed with their disks, and the job waited for an operator.
A model of the ring of 1,200 machines lost some pack in 70% of losses of a tenth of the machines, and in 4% of losses of a rack of 40.

## The options

| Question | Option | Verdict |
|---|---|---|
| Placing | Order the ring so that neighbours differ in zone | Not built. It competes with the order that balances sizes, and cannot give every set a durable machine when under a third are durable |
| | Fewer sets, or a fourth copy | Not built. Disjoint triples would still lose a pack in a third of such waves, by arithmetic, and a fourth copy makes every save a third dearer |
| | **Keep the ring, and replace a holder in each set that one loss would take whole** | Chosen. One rule covers zones and preemptions, and a cluster without either keeps its sets |
| Logging | Log the zones, and derive the sets | Not built. Every later build would have to repeat this choice exactly |
| | **Log the sets** | Chosen. They are nine small numbers a machine |
| Holding to it | Trust the plan | A writer goes on without a holder that fails, and repairs move copies, so the plan says little |
| | **Judge the copies that exist** | Chosen. A pack that an avoidable loss would take is repaired, and holds up the acknowledgement at each step of the proof |
| No durable disk works | Save nothing | Not built. The old checkpoint has no durable copy then either, so nothing is gained |
| | **Save, and say so in `stencil status`** | Chosen |
| Every copy is lost | Resume from an export | Refused. It would undo saved work unasked |

Witnesses are chosen likewise: at most three of seven in one zone if that is possible, and within that limit durable ones first.
We do not shorten the list for a cluster with nearly all its nodes in one zone, since a short list tolerates no old disk. `stencil status` names that zone instead.

## The odds

The share of losses that take every copy of some pack, on 1,200 machines with striped saves. A wave takes a tenth of all machines, and none of the tenth that is durable.

| | Before | With zones | With zones and durable machines |
|---|---|---|---|
| A rack of 40, in the Python model (600 random rings; 60 for the wave with durable machines) | 4% | 0 | |
| A wave, in that model | 71% | | 0 |
| A wave, with the real code and racks of 40 (1,000 waves) | 70% | 70% | 0 |
| A wave, with the real code and three zones | 70% | 76% | 0 |
| One of three zones, with the real code | 100% | 0 | 0 |
| Sets that the busiest machine is in, with three zones | 9 | 10 | 31 |

The rows for the real code come from `crates/checkpoint/tests/checkpoint/spread.rs`. Its one ring happened to have no set within a rack even before.
So zones do nothing against a wave, and few zones make it a little worse, since replacements add sets. Only durable machines help.
The price is theirs: if a tenth are durable, each receives 3.4 times what a machine did. We have not measured what that does to the time of a save.

## Checks

On real processes, a job gives the reference's digest after losing a zone with its controller and disks, and after losing seven preemptible machines of nine.
The simulator has both as scenarios, and zones in its random storms. Its seeds without faults look at the disks, which catches a planted bug that ignores zones.
