# Ghost zones

## The question for separate machines

On one host with delayed links, ghost zones shorten the ocean's step, but that host has neither 128 cores nor the limited bandwidth of real links.
How long is a quarter-degree step on 16 machines of eight cores, with and without them? Does the leader choose the best k there?
