# Registers that merge forwards

In 0.2.0 a roster or a succession lay only where its writer had put it, and an institute was one rule whose latest edit
won whole. Two stories on real processes showed the cost. The nodes got new disks one at a time while a worker was off,
and a revoked person then spent a reagent. A quota was edited on a node that was away, and a revoked token logged in.

## Rosters and successions

The mirrors now read each other, in pages from a cursor. The options below were reasoned about, and only the last of
each list was built. The mutants show what each part gains by itself.

**When has a new disk merged?** After reading a majority is not enough: of three nodes, the lost disk and the one that is
down may have been the two holders. So it reads every listed node. The price is that a node which has never answered
holds up a new cluster's fleets until it is forgotten, since nothing tells it from the only survivor.

**Which roster does a new disk take?** It cannot open them. The highest version fails when an edit that was given up on
one node shares its number with the confirmed one, and a removed administrator can write any number. Abstaining until an
administrator writes again loses the roster with the next disk. So a mirror keeps such rosters side by side, as Dynamo
keeps siblings, and readers merge them. A roster names 32 of its forebears, so that one which is merely old is dropped.

**When does a mirror that was away catch up?** Only at its start misses a node that was cut off while it ran. The first
version also read a majority before each write. The simulator then found, in 3 of its first 100 runs, a fault that
0.2.0 has too: a succession counts only if a majority of the answers shows it, so with one holder down, a replaced key
held its place again. A mirror now reads a majority before every answer, which costs a round trip between nodes.

**A late write.** A mirror confirms a write and loses its disk, the new disk reads the others, and only then does the
write reach a second mirror. The writer would count two. So a query names the mirrors that it counts, and a mirror
ignores it if one of them has been succeeded. A test covers this, and no seed is aimed at it.

What remains is a true race followed by a lost disk: two nodes disagree on a succession, and the third's vote is gone.
The new disk takes the earlier. Settling that needs a second round of writes, which [the review](access-review.md) added.

## Tokens

These stay in the router's gossip, and not in the mirror's registers. A node needs them before its mirror is open, the
host edits them while it is stopped, and only the cluster's secret vouches for them, whereas a register proves itself to
anybody. The gossip already merged by subject, so the fix was smaller subjects: each token, each end of tokens, each
quota. An end covers all earlier tokens, those on an absent node too. What 0.2.0 stored is one more rule beneath these.

So there are two mechanisms and not one, and there is more code than before: the old registers had no catching up to
replace. A further kind of register needs a variant of `Value` and its merge in `registers/values.rs`.

## The simulator

It catches each mutant of `mutants/fleets.toml`, most within 100 seeds, and the refill from a majority at seed 1,579.
One more, in which a mirror trusts a removed administrator, survived 3,000 seeds and was left out. The simulated thief
runs the honest program, whose roster does not name the one that removed her, so the mirror refuses it anyway.

Its other failures, 6 in 1,500 runs, were all in storms that alter messages. Queries and answers are not authenticated,
so a relay that alters them can withhold a roster, as the spec says. A read that begins in such a storm is not judged,
and the read after it is.
