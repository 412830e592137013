# Silent connections failed jobs

Reports: safety 7.

**How it showed.** A stranger held connections open to a worker or a node. New jobs there failed with "Too many open files".

**Cause.** A port kept 16,384 handshakes, whatever the limit on open files.

**Fix.** It keeps at most a quarter of that limit. A node that has no files left hands a submitted driver to another machine.

**Cost.** Under a low limit, more dialers have to try again when a whole cluster starts at once.

**Test.** `silent_connections_leave_a_process_most_of_its_files` in `cli/tests/cluster/hostile.rs`.
