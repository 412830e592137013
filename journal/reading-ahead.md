# New owners read while the save ends

## The problem

Two [moves at a pause](moves-by-reference.md) took 7.9 and 7.3 s on 29 real workers, after saves of 29 and 37 s. The workers' logs and the machines' counters say where that went.

| | 91 tiles | 189 tiles |
|---|---|---|
| The most that one worker read | 1.0 GB, by each of nine | 1.6 GB, by each of nine |
| Those workers' times | 2.5 to 4.6 s, and two of 7.7 and 7.8 | 4.3 to 7.2 s |
| Read from the reader's own disk | 4% | 3% |
| From the last read to the end of the patch | 0.1 s | 0.1 s |
| Why the last were last | They were sick machines that got their work back, and took in 130 MB/s | Two holders sent 3.7 and 3.9 GB each, at up to 670 MB/s |

So the protocol cost nothing, and links set the time. But links idle during the [tail of each save](tails-of-saves.md): in the second case they carried half of their usual rate or less for its last 14 s.

## Options

| Option | Verdict |
|---|---|
| Choose new owners among a tile's holders | Not built. Its two other holders are among six neighbours on a ring of hashed names, and the router chooses them piece by piece. Regions would scatter at each move, and a machine with several sick neighbours would get far too much |
| Make the next owner a holder | Not built. It sends no extra byte, but it adds sets of three, whose number is at its agreed limit, and the plan would have to precede the save |
| Read from sick holders too, at a third to an eighth of the others' share | Modelled on 300 random rings: 4.5 to 4.8 s against 5.1. If sick links were slower, 4.8 to 7.0 against 5.0. Not kept |
| **Read the planned tiles during the second half of the save** | Chosen |

## The design

- **The plan may change for half of the save's forecast time,** and then stands. An earlier plan would be staler, and hardly any piece has all its copies before then.
- **Twice a second, the leader tells each new owner which of its tiles have three copies.** A read therefore never competes with a copy of the same piece, and has two holders besides the old owner.
- **Nothing that decides safety changed.** What was read is only a cache. The patch is still logged with the acknowledgement, and the old owner still says which checkpoint holds the truth of each field.
- **Memory peaks where it did,** since a worker already held its arrivals and its departures together. The cache keeps only the latest plan's tiles, and is freed by the first block that comes with no patch.

**Checks.** Random exchanges between workers read ahead at any moment, with stale copies and failed reads. In the simulator, a balanced job reads ahead in a pause, and then loses its leader, a holder, the reader or another worker.
It has not run on separate machines.

## A measurement

This is **emulated:** one run on 16 stand-in machines, on a crowded host, with tiles of 3.8 MB and the reference's digest. One pause moved 39 tiles, and the fullest new owner took 13.
Reading began 4.7 s before the save of 8.9 s was acknowledged, and the move ended **0.63 s** after that. The balancer had priced it at 2.1 s, and [earlier moves](moves-by-reference.md#measurements) in which a worker took 11 tiles needed 1.5 to 1.9 s.
The run's other six saves took 8.4 to 15 s, so any delay of this one was within their spread. No run without reading ahead made the same patch, so the gain is inferred.

## What is left

- Reads share links with the pieces that are still on their way, so the save itself can end later.
- The choice of machines is older by half a save, which is 12 s in the main job. We have not measured what that costs.
- The balancer prices such a move as if nothing were read ahead.
