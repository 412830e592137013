# The new engine and the full-size job on separate machines

## The questions

One host of 32 cores cannot answer these. It cannot run 128 spinning cores or hold 235 GiB, and with 1,200 workers it is so saturated that the leader changes by itself.

**On sixteen machines of eight cores,** with three small ones for controllers. That is the fewest cores on which tasks of 20 µs can reach the target with an efficiency below 0.80.

1. Does a ring of 24,000 partitions, with a cap and checkpoints, run 4.8 million real tasks a second at an efficiency of 0.70? What does 2c8e4fa give on the same machines?
2. What is the highest rate with shorter tasks? The target is 20 million.

**On 300 machines of one core,** with three more for controllers. That is the shape on which 2c8e4fa failed, and its 4 GiB a machine are what made it fail.

3. Does [placing by cost](placing-by-cost.md) raise the ocean's efficiency with 25 GiB from 0.79 to 0.92?
4. With 235 GiB, do [bounded moves](bounded-moves.md) end the rollbacks that no fault caused? How long does starting again take?
5. Does that job give the same digest after losing a whole [zone](zones.md) and the leader?

**On 40 machines of one core,** with the same share of the job on each. This was asked after the run with 235 GiB had rolled back twice. A quarter of the stores had stalled there, so 40 should show it.

6. Do a machine's own transfer threads keep its node from running during a save at full speed? Does a lower priority for them, on every other machine, end the stalls there?
7. Question 5, at this size.
