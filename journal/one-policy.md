# One policy

## The problem

With honest nodes and default settings, a laptop whose revocation had been confirmed could still take a worker's secret
key and read results. Each mirror decided alone from whatever it had last heard, through four channels: a denylist that
mirrors polled each other for, each blob's list of readers, deposits, and a backup stored beside the log. Seven scripts
on real processes showed it. In one no node was ever down: the worker had merely moved off a mirror.

## Where the policy lives

| Option | Why, or why not |
|---|---|
| A call of its own, as the denylist had | It needs its own repeats, versions and confirmation, and cannot be ordered against the entry that deleted a result or changed the members. |
| **A slip on each manifest's entry** | Chosen. Committed means confirmed, the version is the entry's term and number, and a change of members changes the policy in the same entry. The mirror keeps one tag for it in memory. |

The price is a manifest for each batch of changes, with the rules in it twice: about 2.5 KiB for each backup and 55
bytes for each user, beside the members' keys. Rules are capped at 88 KiB, which is about 3,000 users.

## What it lists

A list of the denied grows for ever, and the old one forgot all but 256. A list of the allowed is bounded by the live
grants, and fails safe when it is cut short.

That left the blobs' lists. Somebody who leaves a group still has a grant, and a mirror that was away would still have
had them on each list. So a blob names *audiences*, which are its user's name and its readers' names and groups, and the
policy says who is in which. A list never changes, and the worker's wait for mirrors to confirm new lists is gone.

A deleted blob is not in the policy, which would grow with each one. It has a tombstone in the log, and the policy names
the last deletion, so a mirror that may serve has every tombstone.

## The check

Each read gets its own nonce and round. Sharing a round among reads would save messages only when many read from the
mirrors at once, and a read may not join a round that began before it arrived. A flood makes no reads: the worker
delivers. A read that the mirror would refuse anyway makes no check, so idle mirrors send each other no policies.

Reasoning found these cases, before the simulator ran:

- A former member is told nothing after the joint entry. Its old fellows therefore answer with their version and without
  the policy, which counts neither as a vote nor as a loss.
- If those fellows are then wiped, the former member is the last of its set, and would serve. So where a majority is lost,
  the relay's other mirrors are asked too.
- A removal in the roster does not reach the policy while the worker is off, and a thief's program would skip a check in
  `worker recover`. So the mirrors ask each other's rosters.
- A lab's own mirrors have no node whose new disk would show a loss, and the reader cannot be trusted to declare one. The
  last mirror's operator does, with `--lost`.

## What it costs

- A mirror of 0.2.0 serves no result until its worker has run. Serving by the old denylist would have kept results within
  reach in that time, and let everybody whom 0.2.0 had revoked read theirs.
- A revoked user first heard nothing more at all, and so could never learn that a queued job had been cancelled before it
  used its reagent. They are now told of a job that never started, which has no result.
- It is not less code. The crates' sources gained about 1,500 lines and lost about 1,090. The check with lost members,
  the roster's consent, backups for every administrator and 0.2.0's backups had no counterpart before.
- A blob that only a former member has cannot be collected while the worker is off.

## What the simulator shows

It found no fault in the policy by itself in 4,000 seeds. The mutants of `access.toml` were caught within 250 seeds,
after two changes:

- A former member that serves went unnoticed in 1,295 seeds, since it was always told that it had left. The story now
  often cuts it off before the move.
- A mutant that confirms at the commit of the record, and not of the policy after it, survived 2,000 seeds: the two
  entries share a datagram and a sync. One that waits for no commit took its place.
