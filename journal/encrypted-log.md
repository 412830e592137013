# Encrypting the controllers' log

## The problem

A tester planted dummy secrets in variables, an argument and a private file, and found them in every controller's folder after the job had ended.

## Options

These were compared by reasoning, and only the last was built.

| Option | Result |
|---|---|
| More patterns for secrets | `LICENCE=...` looks like any parameter |
| Store only the variables that kernels read | A program's reads cannot be seen, and a replay with no driver needs the values |
| Drop them when the job ends | Backups and the database's free pages keep them |
| Encrypt those pieces under a client's key | Each new kind of piece is a new leak: arguments, captured strings, errors, restart points |
| Encrypt all that the log stores | Chosen |

## The design

The key is an HMAC of the private key in `cluster.access`. Every existing cluster has that file, and its folders were already refused without it, so there is nothing new to distribute or to lose.
Renewed files carry the first key along, so that backups still open.

Each entry and each snapshot has a random salt of 16 bytes, from which its own AES-256-GCM key is derived. An index would not do as a nonce: a truncated log, a restored backup and a recovery all use indices again.
Votes and ids stay in the clear.

The `format` file has the key's fingerprint. Without it, a wrong key would look like damage, and every controller would set its sound log aside.

An earlier release's log is copied to a new file at its first opening, which then takes its name. Encrypting its rows in place would leave the old ones in free pages. Each file says by itself whether it is encrypted, so a crash between the two is harmless.

## What it did to the tests

Searches of the log for secrets that must never be sent could no longer fail. They now search the memory of a controller that has read the log.
The test of flipped bits looked for its padding, and would silently have fallen back to damaging the header. It now looks for ciphertext.

## What remains

Under `stencil up`, the access files and the controllers' folders share one folder, so a backup of it all has the key. Earlier backups, `log.damaged-N` and freed disk blocks are not rewritten.
