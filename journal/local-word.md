# The local word beside a fleet's roster

A grant has two authors: the roster, and the worker's own administrator. Up to 0.3.0 the second was inferred from a grant
that differed from the roster's. That missed a word which came first or said the same.

## The design

An account has one flag: the local administrator has spoken. While it is set, the grant or its lack stays as it is. It
is written in the same entry as the grant. An earlier release's account gets it once, by the old inference, so every
revocation that had an effect still holds. One that said the same as the roster left no trace, and must be given again.

The account follows the person to whatever name their address has here. Only `owner` is taken from it.

`worker allow --replace` with no tasks sets no flag. It changes the identity, and would otherwise make a grant outlive
the roster's expiry.

## Options that lost

- **Store the local tasks in the account.** They are in the grant already, and a second copy goes stale when the worker
  moves between fleets.
- **A new ended entry for each repeated revocation.** A script that repeats the command would fill the roster. A counter
  takes no room. It also tells a worker that was off whether a replacement followed a revocation, in which case no local
  grant passes on.
- **Hold only the expired user's jobs until the next read.** That needs a second gate before a start. A stale roster
  already holds every job, and the read takes milliseconds unless the mirrors are away.
