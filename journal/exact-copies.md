# Exact copies of what a kernel captures

## The problem

Stencil read bytecode to guess whether a kernel could tell a copy from the original: whether it used
`is`, which Fortran variables the script had set, and what Numba or JAX had frozen. Each miss was a
silent wrong answer, and scripts among the known issues showed such misses.

## The decision

Reading code may choose what to send, but a miss must be loud.

| Question | Before | Now |
|---|---|---|
| Does the identity of a number or tuple matter? | Only if code had `is` | It is always kept. With 22,500 shared tuples and a changing float, five launches take the driver 0.01 s, with `is` or without |
| What does a task get for an attribute that was not sent? | A stand-in, which `type` could see | A refusal at the read, which `except` cannot hide |
| Which f2py variables travel? | Those that code was seen to assign | All whose bytes differ from the module's file |
| What has a compiler frozen? | Inferred afterwards | Noted as it compiles. What was compiled before `import stencil` is refused |

Names now come from `co_names` and the syntax tree, and Stencil's capture decodes no instruction. For
a function's global variables it asks cloudpickle, which does read bytecode. `co_names` alone cannot
tell a global from an attribute where there is no source, as in a dataclass's generated methods, so
`self.grid` would capture the script's `grid`, and refuse an ordinary script.

## What failed

- **Assigning the driver's attributes after a package's `__setstate__`.** It would carry an object that
  was made before a setting changed. But an attribute may say what its own process has read, and would
  arrive without that data. We saw this in an existing test's source, and took the change back. Such a
  difference is refused.
- **Repeating a set-up call only on Fortran modules that a host had already been given.** Once set-up
  calls ran before the kernel was loaded, there were none, and two tests gave 402 for 408 and 502 for
  508. A call now always gets the variables that it found in the driver.
- **Hiding a Numba function's module only where signatures are compiled.** Functions that call each
  other are filled in after their dispatchers exist, which gave them their module back, and Numba tried
  to import it. Filling now leaves that alone, and the special case is gone.

## The generative test

`test_generated_captures.py` changes graphs of containers, closures, caches and views through random
aliases, and compares each launch with a plain call. Seeds 0 to 1,999 were all right in the reference
run. Every fifth seed also runs on a cluster, in the script and in a package, with a driver that is
killed, two that are altered, and one that finishes.

| Planted bug | Found |
|---|---|
| No guard on lists, sets and dictionaries | By 18 of the 80 halves of the 40 default cases |
| No numbers or arrays in a fingerprint | At seed 5, by an altered driver |
| No guard on a closure's cell | Only at seed 190, so not by default. Another change before the same launch hides it |

## Hashes of strings

Under plain `python`, driver and hosts hash strings differently. A kept hash was looked for only in an attribute that equalled the object's hash, and
only where Stencil copied the attributes itself. An object's own `__getstate__` went round that. Now the check reads all that a pickle really holds, for
kernels and for restart points, and refuses two things:

- A large integer that is the hash of any text in the pickle, or of any object there that holds text.
- A number that changes its object's hash, although `==` ignores it. Equal objects have equal hashes, so it was computed from the rest.

Giving hosts the driver's key would need no refusal. It was not built, since each rerun has another key, and would then ship other data.

The second rule at first tried only integer attributes, and missed `[hash(name) % 100_003]`. Now it tries integers and floats in built-in containers and plain objects
at any depth, up to 256 for an object, since each try copies it. A number that `==` also takes from elsewhere, as in a key `(name, power)`, does not count.

No rule on data can find the rest. Take a script that captures `n = hash("a") % 8`, where that is 5, and one that captures `n = 5`. Let the kernel return
`n == hash("a") % 8`. Both ship the same bytes. The second's answer is chance in plain Python, and it cannot be refused without refusing every captured number.
A bucket's number, or a cut hash that `==` compares too, is the first script. Its own answer in plain Python is not chance, because the key cancels, so
it was wrong to count it as that. The contract now names a string's hash under plain `python` beside chance. `stencil run` has no such case.
