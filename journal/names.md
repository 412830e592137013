# Standard names

## The problem

We had coined our own words: seat, crew, errand, conductor, vigil. A model that was new to the code needed the glossary for nearly every
function. Later code said *rank* where earlier code said *member*, so `rank: MemberId` was common, and several words had two or three meanings.

## The options

- **Rename by hand, as each part is next changed.** That is how the mixture had come about.
- **Rename at the end of a round of work,** when no branch is open. Nothing conflicts, but all the new code is written in the old words.
- **Rename first, by script.** We chose this. The script treats names, comments and strings separately, and reports any function that
  uses both an old name and its replacement, where the compiler would accept silent shadowing. It found five. An open branch is carried across by
  applying the script to each of its commits.

200 simulator seeds gave the same counts before and after, and the ocean benchmark the same digest. Exports are unaffected. Controllers' logs are not.

## The words

Earlier entries of the journal, and the history, use the words on the left.

| Then | Now |
|---|---|
| member, of a job | rank. Raft keeps *member* |
| seat | assignment; in `consensus`, a voter's slot |
| crew; staffing; recruit; heir | allocation; allocator; new worker; replacement |
| conductor | job coordinator |
| errand | store request |
| survey | peer reports, in `consensus`; status snapshot |
| patience | timeout |
| roster | registry; in `consensus`, membership |
| trouble; alarm | worker fault; fault set |
| floor; lineage | catch-up point; Raft group id |
| testimony; electorate; refound | witness replies; voter set; recover |
| tenure; standing | leadership; rejoin |
| roll call; attendance | replica confirmation; in `consensus`, peer liveness |
| handover | leadership transfer; partition transfer |
| portion; grain | task kind; task splitting |
| luggage; parcel; burden | carried state; incoming partition; worker load |
| circuit; switchboard | connection; mesh state |
| stretch; pulse; gauge | window; probe reply; load cache |
| stranded; exposure | cut off; unsaved work |
| stir; tend; mend | mark dirty; reconcile; fix |
| vigil; hunger | spin policy; grant wait |
| witness, in the tests | input monitor |
