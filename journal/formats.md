# Versions that nobody has to raise

## The problem

Messages are encoded without names or tags, so two builds that disagree about a type misread each other.
The greeting carried a version that was to be raised by hand, and it never left 1. An audit on separate
machines lost its checks of requests that way: its recorder was a few commits older, and could not decode
`status`. The controller's log and an export's marker had such numbers too.

## The options

| Option | Verdict |
|---|---|
| The commit's hash in the greeting | A client could not talk to a cluster that differs by a comment |
| Trace the types with serde-reflection, or derive postcard-schema | Exact, but each needs a list of root types or a derive on every type, and the list is one more thing to forget |
| Hash the source in a build script | Nothing to run, but any edit to the controller would rebuild every crate |
| **List the types from the source, commit the listing, and hash that** | Chosen. None of the others was built |

A test parses the source with `syn`, and lists every type that is encoded, with the aliases and constants
that it names. It fails until `make formats` has written the listing afresh. The versions are hashes of the
listings, so there is no number to forget, two branches cannot pick the same one, and a review shows
what changed. There are two: everything, for the greeting; and what a log can hold. Exports had a third, until they got [a format with a number](restart.md).

## The price

- Renaming a field changes the version, though not the bytes. That errs on the safe side, and is also the way
  to mark a change of meaning.
- Versions have no order, so an error cannot say which side is older.
- A commit that fails the test can still be built, and then has its parent's version.
- Bytes that are laid out by hand are not listed: frames' lengths, packs, and tuples that are encoded in place.
  Packs and the framing keep numbers of their own, which are still raised by hand.
