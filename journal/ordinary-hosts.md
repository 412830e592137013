# The quirks of ordinary hosts

An independent tester (a model) found five wrong assumptions about Linux in commit 82057b98. Each is mended by its rule.

| Quirk | Before | Now | What we rejected |
|---|---|---|---|
| A port that drops large packets | The machine passed its test of a handshake, and cost a rollback at each return: three in 117 s | A link's test echoes 16 KiB, and the leader's log names the MTU. One rollback, and 58 s | Taking the peer's hanging up as the answer. Its own timeout then passed a dead path, which the test caught |
| A name that resolves to loopback | The node advertised it, and the job lost a rollback and the machine | It takes the default route's address, and with none is refused. `--advertise NAME` follows the same rule | Guessing among interfaces |
| `ulimit -s` | A kernel's stack was always 64 MiB | It follows the limit, and an overflow is named. `stencil.build` probes large frames, which could otherwise land in another thread's memory | A stack as large as memory for `unlimited`, which strict overcommit would refuse on a machine with many cores |
| Sockets and threads | Workers got consecutive CPU numbers, so two spanned both sockets and shared every physical core | CPUs are ordered by socket and core. Cores that number the physical ones get one each | hwloc, which needs a C library. `procfs` was there already |
| A reserved CPU | Cores gave way only with every CPU of the machine | They do with three quarters | Giving way always, which lets stand-in machines on one host starve each other |

Our hosts have one socket and no second threads, so the order of CPUs is tested only on a written `/proc/cpuinfo`, and its gain is not measured. Nor is that of giving way beside a reserved CPU.
