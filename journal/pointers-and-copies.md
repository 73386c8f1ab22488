# Pointers and copies

A small result is on two of three mirrors. Entries that carry or deposit it only point at it, and another pair could
commit those ([the bug](bugs/a-pointer-counted-as-a-copy-of-a-result.md)). The rule now is that whoever confirms an entry
towards its commit has every result that it points at.

| Option | Verdict |
|---|---|
| The worker sends bytes to any member whose `lacks_from` covers the result | One withheld entry would have a holder sent a week of results again |
| The bytes go with the pointing entry | A deposit would make a second cell, which the result's release does not erase |
| The client fetches a deposit's letter and result from different mirrors | Mends deposits only |
| **The mirror names the entries that it lacks, and is sent those** | Chosen. Exact, and one mechanism for both |

So that the witness is not sent everything after all, it rests for these entries as it does for those with results.
The first attempt still sent it every carried result: it then lagged behind the trim, and a mirror that restarts its log
was given carried results whole. Those are now withheld too, which the new rule makes safe. In the test that carries 20
results three times, no result is sent again, and the entries take 49 kB of uplink, which was under 40 kB.

A worker cannot supply what it lacks itself. So the rule is waived for results that are older than its last gap, and
there is no witness until that gap is trimmed.

A mirror that is short of space is excused too. Without that, 4 of 4,000 seeds stalled for good: every mirror was full
and lacked one of the carried results, and the deletions waited behind them. Those entries then go whole to the other
members, and the search covers a holder that lags.

## Searching

Stores of 0.3.0 may have a result only under an older entry of a lagging mirror. A mirror has no index of digests, and
one would cost memory for every result. So the worker reads that mirror's log with the ordinary call, and keeps what it
seeks, for 64 entries at a time. Each search goes on where the last one ended, since results are carried in order.
