# A job's environment, and its secrets

## The problem

Commit 2c8e4fa guessed from a kernel's code which environment variables it read. A submitted driver that moved to another node could then mix
two nodes' values (*state on an unlike node*, *lent beside a secret*), and an unchanged script was refused from another login (*rest of driver 33*).
A node also recognised a refused driver by its printed words, so a script that printed an old log was run twice (*printed refusal*).

## Options

| Option | Result |
|---|---|
| Compare all variables in a rerun | Every new login is refused |
| Give a submitted script the submitter's environment | It contradicts the guide, and paths of a laptop mean nothing on a node |
| Log the first driver's whole environment | It ends the mixing, but puts tokens in the controllers' log and its backups |
| Seal the secrets in the log | The key would lie on the same disks |
| Log digests of secrets, and the values of the rest | Chosen |

These were compared by their outcomes, and none was timed.

## The design

Kernels see the variables of the job's first driver, with the script's own changes. A later driver may differ, but a task that reads such a variable
is refused. A submitted driver is started again with its first variables, on a node that has the same secrets. Exports hold no variables, so a
resume is the way to change one. A refusal reaches the node through a named pipe.

A secret is a variable whose name looks like one, or whose value is an address with a login. Its digest is PBKDF2 with a key of the job's.
A host uses its machine's own value, and is left out if a task needs the secret and the digests differ.

`run` and `submit` give a driver its hosts' `PYTHONHASHSEED`. Copying the driver's hash key to hosts was prototyped and dropped: with one key,
pickling still reordered 513 of 1,000 sets.

## What failed

- **Watching `os.environ` was not enough.** `os.environ.copy().get(NAME)` gave the default silently, and a shell's `$NAME` is not seen either.
  A machine must now have each secret that a kernel spells out, and, once a task starts a program, each that the script has set. Requiring all
  secrets for every program would refuse anyone whose login has an unrelated token. So one case is left: a secret that the driver only inherited,
  read by a program or from a copy of the environment without being spelled in the kernel, has the machine's value.
- **Concealing the variables did not keep their values out of the log.** A search of the log for a planted token found it in the text of the
  script's variables that restart points kept. The table of a package that reads a token as it is imported held it too, but compressed, so that
  a plain search missed it. `test_environment.py` now inflates what it searches. A secret that a kernel captures, or that is put in a `State`, is data
  like any other, and is stored.
- **The subclass that watches `os.environ` had a name of its own,** so any package with `from os import environ` differed from the driver's, and was refused.
