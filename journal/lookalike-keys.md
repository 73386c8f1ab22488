# Keys that differ only in zeros

## The problem
A spreadsheet turns `007123` into `7123`, and `1.10` into `1.1`. Both ran, as two keys. But many labs do have tubes `1.1`
and `1.10`.

## Options
- **One form for both,** as for letter case. Rejected. With equal parameters the second tube would be an alias, and get
  the first one's success. `cancel lab/1.10` would kill the run of `1.1`. Every stored hash with a leading zero would
  change too, in ledgers and in fleets' claims.
- **Refusing leading zeros.** Rejected: barcodes have them.
- **Lookalikes block, and never resolve.** Chosen. Before it accepts a reagent's key, a worker looks up the key's other
  paddings, and refuses if one is spent. In a fleet it reads their claims in the round that takes its own, so of two
  that race at least one sees the other. Nothing stored changes, and keys of every release are found.

`40.000` has the form `40`. Making `40000` look for that would let the key `1` block `1000`. So the ambiguous spelling
is refused for reagents, as a rounded exponent is.

A cancel is never refused, so it spends a lookalike too. Its outcome then has the user's scope, and sends nobody elsewhere,
unless every spent lookalike has also ended without starting.

Guesses cannot reach every padding, so a ledger also files a reagent's key under its form without zeros, unless that form's guesses are sure to
find it. The usual `FC000123` needs no such entry. Refusing keys with more zeros was rejected, since a sequencer's run IDs have them.

## The bare form in a fleet
A coordinator has one hash for each key, so it could only guess. A key that a ledger files under its bare form is now claimed under that too.

- **The coordinator adds the second claim.** Rejected on paper. It sees a key's text in a hold, but a free and an upload have only a hash, so it
  would have to store which name belongs to which, and an older coordinator would do nothing.
- **The worker sends both.** Chosen. Nothing changes on the wire. The ledger's index already says which keys come to a bare form, so the rule that
  frees a key in doubt also keeps a bare form that a twin needs.

[A model](../testing/model/src/fleet/twins.rs) has two paddings on two workers, with cancels, a census and `fleet free`. It fails if the bare form is not
claimed, is only held and never spent, is freed with either twin, is left out of uploads, or is never in doubt. Holding alone looked enough, until
an administrator freed the bare form and was told that it had not started.

## What it does not cover
- For keys that earlier releases dropped, or that were spent without `require_key`: more than 24 zeros before a number within other text, more than 8 around
  several numbers, or zeros of several that are not all among the last three.
- `40000`, after an earlier release spent `40.000`.

## Cost
More lookups and claim names for each reagent's key: 24 with one whole number, 76 with two, 212 with three, up to 256 if it
is only a number, and 1,024 at most. A padded key's worker also looks up those of its form without zeros.
A round of claims takes at most 64 keys, and fewer if their names would not fit. Tubes `1.1`
and `1.10` need a letter in one key.

## Guessing only where a twin may exist
A key such as `2027-01-08-P5-37` has about 260 lookalikes, and its bare form has as many. A fleet's worker hashed them all when a request came, again
when the coordinator had answered, and again when the job ended. Behind 3,000 such keys, perf put about 40% of the worker's time there, and 18% in the
coordinator's guesses. A colleague's receipt waited for all of it.

| Option | Outcome |
|---|---|
| Keep the guesses of a parked request | Not built. It saves one call of three, and holds 8 KB for each request. |
| Index the ledger by the key without any zeros | Dropped on paper. Wells 1 and 10 would collide, and so would about half of a run of barcodes. |
| Count the ledger's keys by their *root*, which lacks only the zeros that lead a number | Built. Most keys have no other entry under their root, and need no guess. |

A root only says when to guess, so every answer is as before. A dropped job's record keeps it, in 8 bytes. A ledger that has a record from 0.5.0 or earlier
without one still makes every guess, and so does a key with a fraction, grouped digits or letters outside ASCII. The coordinator has only hashes, so it guesses too.
Each guess now allocates less, and that was not timed alone.

These are the longest waits in `client/sheet-of-reagents-stalls-a-fleets-worker-for-others.py`, in turns on a machine that other builds kept busy:

| Program | Three runs, in seconds |
|---|---|
| 0.5.0, as released | 1.7, 2.0, 2.2 |
| Before, with the profile `ci` | 1.8, 2.8, 2.5 |
| Before, with the profile `dev` | 2.2, 1.7, 2.2 |
| After, with the profile `dev` | 0.9, 0.8, 1.2 |
