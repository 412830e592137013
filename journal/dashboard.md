# The dashboard is a client, and asks only while somebody looks

**The problem.** A page for 1,200 workers and 24,000 partitions, which follows a failover and costs the job under 1%.

**Options.** Serving it from the controllers saves a command. But the address would change with the leader, an HTTP
parser would face strangers inside the process that matters most, and JSON would be made on the leader's time. So it is a client, with a
client's key. We did not build the other.

The leader answers a *survey* with what the asker lacks: the map if the epoch has changed, and loads and events since a cursor.
Loads reuse the balancer's question, put to 128 workers a second at most. Pushing them in reports would have made the steady
traffic grow with partitions. The dashboard shares one answer among all its visitors. The page draws each map as an image
with a pixel a cell, and stops asking when it is hidden.

**Figures.** Emulated (waiting kernels) on real processes, debug build, on one 32-core host at a load of 200 to 570, from
`bench/dashboard.py` with the ring benchmark. Runs are in `bench/results/dashboard-cost.jsonl`, in the order off, on, on, off.

| Workers, partitions | | Tasks a second | Mean | The leader's CPU seconds |
|---|---|---|---|---|
| 24, 480 | unwatched | 36,221, 35,643, 35,303, 35,678 | 35,711 | 1.9, 2.0, 1.8, 1.5 in 48 s |
| | watched | 36,194, 36,441, 35,411, 35,568 | 35,903 | 2.0, 1.9, 1.9, 1.9 |
| 1,200, 24,000 | unwatched | 56,211, 57,349 | 56,780 | 2.7, 2.6 in 29 s |
| | watched | 56,662, 58,062 | 57,362 | 3.3, 2.6 |

Watched runs were 0.5% and 1.0% *faster*, so the cost is lost in a noise of about 1.5%. The leader spent about 0.01 of a core
more at the large size, and 0.02 in the worst run.

On a quiet host, with real compute on 3 workers of 8 cores, three sets of two pairs put the cost at **1.1%**, -0.01% and 0.00%.
The first set is noise: the machine's CPUs waited 29 s for their host during it, against 1 s in the others.

At the large size the page fetched 166 kB a second, and 152 kB for a new map. In headless Chromium with no GPU its script took a
median of 20 ms to draw everything, 40 ms at worst, and 80 ms the first time.

**Traces** use the hook that names a crashed task, so the cores' loop is untouched, and with no trace a task pays two loads of a flag.
The file is JSON, and not Perfetto's own format, which would need its schema for a file that is only smaller.

**Wrong guess.** We escaped label values for Prometheus by hand, and the library does it too. A test that gives its job a hostile name caught that.
