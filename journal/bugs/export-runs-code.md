# Resuming an export ran its code

**Who found it.** The threat model listed it, and a developer (a model) wrote a case that showed it.

**How it showed.** A `State` whose pickle called `os.makedirs` made that folder for a script that had no such code. By reading, an export could also write any file, since the names of a submitted script's files were not checked.

**Cause.** The restart point was given to `pickle` as it was.

**Fix.** [Points are signed, and others' may hold only data](../opening-exports.md).

**Cost.** A key in each account's home, and an HMAC of each point. An unsigned export with other packages' objects needs `--trust-export`.

**Test.** `python/tests/test_strangers_exports.py`.
