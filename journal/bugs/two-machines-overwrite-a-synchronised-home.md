# Two machines overwrote a synchronised home

Both appended to an outbox file of the same name, and a tool that synchronised them kept only the newer. The home then had
no trace of the other machine's requests. `batch` said that it resumed, and ran each row without a key again. Outside a
fleet, a reagent's key could go to a second worker. 0.4.0 does both. The records of sheets were numbered in the same way.

Now [each copy of a home writes files of its own](../copies-of-a-home.md), and readers merge them.

Tests: `client/two-machines-overwrite-a-synchronised-home`, `client/copies-of-a-home-forget-nothing`, and the simulator's
`machines_that_synchronise_a_home_*`.
