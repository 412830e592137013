# An MPI export holds the variables that its program has read

**Who found it.** A developer (a model), while [keeping the others out](mpi-export-holds-the-environment.md).

**How it showed.** A program read a dummy token with `getenv`, and its export held the value.

**Cause.** An export is each rank's memory.

**No fix exists.** A program may copy or encode what it reads, so wiping known copies proves nothing. A resume must give the same answer under any account and on any cluster, from the export alone.
So for a program that prints the value at its end, whoever has the export learns the value by resuming it. Encryption would only help with a key that is not in the export, and an export must outlive its cluster's keys.
The export's mode follows its user's umask, as a model's own restart files do.

**Test.** `testing/known_issues/security/mpi_export_holds_a_read_variable.py`, which is expected to fail.
