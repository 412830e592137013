# Versions of messages and of stored state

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

## A number for stored state

A hash has no order, so a build could only refuse every log but its own: 2c8e4fa refused the folders of c052d20, and called itself 0.1.0 as that did.
The next build read one earlier hash, on the condition that stored enums had only gained variants. To add a field, one had to widen some other field into an enum
whose first variants encoded as before. That was done twice, and each time needed an exception in the test. Several changes then wanted new fields at once.

| Option | Verdict |
|---|---|
| Only append variants | No code, but each new field distorts an unrelated one |
| A self-describing encoding, such as CBOR | Fields could come and go, but every entry would grow, and 2c8e4fa's logs would still need their own reader |
| A copy of the old types, and a conversion | Any change is possible. But the listing has 1,700 lines, and each release would add a copy |
| Rewrite the folder with an upgrade command | It needs that copy too, on every controller, and a crash in the middle needs care |
| **Tag each command and snapshot with its format, and mark each new field with the format that added it** | Chosen. None of the others but the first was built |

The tag costs three bytes an entry. It is a padded zero, which postcard never writes, so an untagged value is known to be of format 1.
Each value carries its own, so a log may mix formats, and nothing is rewritten but the folder's `format` file. That happens once the log is locked and has been read.
The first line of that file keeps its old form, since 2c8e4fa takes any other for damage, and sets the folder aside.

A test reads the listing of each released format, drops the later fields and variants from today's, and demands that the rest be equal. The listing now also has the types
that are kept in a job's code and in copies of files, which it had missed. Those, statements and the replicated log's own types have no tag, so they only gain variants.

The hash remains, to tell apart two builds that change a format before its release. They refuse each other's folders.
To release format N, copy `log.txt` to `log-N.txt`. The test then fails at the next change until the number is raised.

**What no listing shows.** The entries after a snapshot are applied again by the new build, so an old command must keep its effect. Only the saved folder of 2c8e4fa checks that.

**The version.** `stencil --version` gives the release, the format and the protocol's hash. A commit's hash was left out, since every commit would then rebuild the command.
