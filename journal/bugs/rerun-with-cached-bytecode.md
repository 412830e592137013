# A rerun was refused once Python had cached a package's bytecode

**How it showed.** A driver that was run again was told that `<lambda>` differed in its kernel. The tests had set `PYTHONDONTWRITEBYTECODE`, and so hid it.

**Cause.** Python's compiler gives all lambdas one string for their name, and cached bytecode gives each module its own. A string that an installed package holds is sent as a reference into that package,
which leaves a trace in the kernel's fingerprint. So the name of the script's lambda was such a reference only in the run that compiled the package.

**Fix.** That name is always sent as text, as `"__main__"` is. To leave the trace out for all strings would be more general, but would change the fingerprints in stored exports.

**Test.** `test_generated_captures.py`, which now lets Python cache bytecode.
