# Two holders for small results

## The problem

In the flood on separate machines, journal entries took 2,664 MB for 2,085 MB of small results, and each crossed to all
three nodes. They were the largest part of what the nodes took in, and bytes were what bound the flood.

## The trap, and the way round it

If a witness confirms an entry without its bytes, and that counts towards the commit, the bytes may be on one mirror
only. The worker's disk then dies while that mirror is down, and the outcome that a user has seen is gone.

| Design | Judgement |
|---|---|
| The witness gets each entry at once, and is sent the bytes when a holder is slow | Commits must count bytes apart from entries, across terms too, and all three still reply to each. Not built. |
| The third member gets nothing until the rush is over | It only puts the bytes off, and a holder's death sets off the whole backlog. Not built. |
| **Results are withheld only from entries that are committed** | Chosen. |

To elections and commits, such a witness is only a member that lags, so none of their rules changed. It is sent a
second's entries in one datagram, and replies once for them all. It replaced the rule that left a straggler out for 20 s,
since a slow member now becomes the witness. The price is that a commit with results waits for both holders, and for two
timeouts if one has just frozen.

`testing/model/tests/witnesses.rs` passes the rule, and fails three simpler ones: withholding before the commit, from a
newcomer, or from a mirror that was sent the entry before. It was written after the code.

## What the simulator found

All were in rebuilding a worker from a witness and its holders.

- The copy first moved to the holder altogether. A holder with an older log then ended the copy, which began again for
  ever. It is now asked only for entries that the best log has shown.
- In 7 of 2,000 seeds a rebuilt worker gave a result up as lost while a mirror had it. Two things could cause that, and
  were mended together: a holder's answer to an earlier request counted as lacking the result, and the first mirror
  counted as lacking later results that it had.

## Late entries

A timeout sent up to 32 KiB again at once, so a queue at the relay fed itself. Asking first in every case raised the
p99 of a lone commit under 1% loss to 145 ms at a round trip of 40 ms, against the test's limit of 130. So what fits in
one packet is still sent again blindly, and anything larger only once the mirror shows that it lacks it.
