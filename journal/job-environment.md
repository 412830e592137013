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
  secrets for every program would refuse anyone whose login has an unrelated token. The last section has the rest.
- **Concealing the variables did not keep their values out of the log.** A search of the log for a planted token found it in the text of the
  script's variables that restart points kept. The table of a package that reads a token as it is imported held it too, but compressed, so that
  a plain search missed it. `test_environment.py` now inflates what it searches. A secret that a kernel captures, or that is put in a `State`, is data
  like any other, and is stored.
- **The subclass that watches `os.environ` had a name of its own,** so any package with `from os import environ` differed from the driver's, and was refused.

## A secret that the driver only inherited

With `SORT_KEY=3` in the login, a kernel's `printenv SORT_KEY || echo 1` silently gave 1. These options were compared by reasoning, and only the last was built.

| Option | Result |
|---|---|
| Watch `getenv` in the preloaded library | Shells, Python and `printenv` read `environ` itself |
| Put each value on a protected page | Bash and Python copy every value as they start, so they would all be refused |
| Search a program's files for the name | It is a guess, and a computed name is a silent miss |
| Give programs a value that explains the problem | `float()` would fail loudly, but a cipher or a hash would take it, where an unset variable stops them |
| Pass the value through the leader's memory | It gives unrelated tokens to every node, and still fails the case below |
| Require every concealed variable whose value is not that of a credential | Chosen |

The wrong answers came from parameters whose *names* look secret. A real credential opens a service, and a program that lacks one usually fails.
So the value decides. One with a run of 12 letters and digits that is no lower-case word, an address with a login, or an absolute path is a
credential. A task that starts a program, or lists `os.environ`, needs a machine with all the others. Both kinds stay concealed, and the log
learns only which kind each is. The price is that a short unrelated password, which the nodes lack, refuses programs until the script pops it.

### A credential that is really read

That left a credential silent even where a command spelled its name. A host now compares its own secrets with the job's digests when it takes the
variables, and names those that differ to the preloaded library. The library reports one that `getenv` is asked for, or that is a word of a program's
arguments or of its script, at any depth of programs. The machine is then left out, as for any secret. Watching `getenv` and searching for the name were
each rejected above for what they miss, but a miss is no worse than not looking, and together they see C, Fortran, shells and Python scripts.
An unrelated token still stops nothing. What remains is a program that copies the environment, and computes the name or has it in a further file.

### No rule ends it

Suppose that no secret can be recovered from the cluster's disks, and that an unrelated token never stops a job. The first driver inherits
`T=v`, and a node that has the same runs some steps. Then all processes die. The nodes and the new driver come from a later login, with `T=w`.
Nothing now knows `v`.

Take two programs that copy their environment as they start, as a shell does. One ignores `T`, and the other prints a hash of it. They make the
same calls, so nothing that watches calls can tell them apart. The first must run, so the second runs too, and without `v` its answer is wrong.
Running each with several made-up values would expose that one, but not a third, which prints 1 only if the hash of `T` is that of `v`. Only tracing
the flow of data inside a program could. Under these two conditions, a program that computes with an inherited credential can be silently wrong.
[Encrypting the log](bugs/inherited-secret.md) does not lift the first.
Dropping the second condition would end it: require every secret for any program. Then each login with a token that the nodes lack is refused.
