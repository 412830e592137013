# The main job on separate machines, with the new engine

## The questions

The targets name their numbers of machines, and one host has neither their cores nor their network.

1. On 56 machines of eight cores, is the headline's goodput 0.62 on fixed tiles and 0.80 on automatic ones? What does 80b0278 give on the same machines?
2. On 24 of them, is goodput at full size 0.70?
3. On 16, does a step of the quarter-degree ocean take 100 ms, and does it survive the loss of a machine with ghost zones? Does the ring run 4.8 million tasks a second at an efficiency of 0.70?
