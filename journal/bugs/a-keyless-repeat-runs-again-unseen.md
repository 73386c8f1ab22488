# A job with no key ran again although its user had never seen it end

**Found by** two models, which tested the client and the Python package.

**How it showed.** Repeating a `run --out` whose download had broken started a second job. So did running a notebook's
cell again after `NotYetKnown`, if the open client had heard the outcome meanwhile.
A third model showed it after `resume`, which hears of jobs that it does not print.

**Cause.** A repeat was stopped only while the home lacked the outcome, whether or not anybody had been given it.

**Fix.** Such an outcome is saved with a mark, which a second record clears once a call has returned the end, or a large
result that was to be saved has been. Until then the repeat gets `already_open`. Older jobs have no mark, and count as
seen. The mark is found through history's index. Keeping unseen jobs live was rejected, since a client that submits and
never waits would hold them all in memory.

**Cost.** Two small records for each job with no key. A submission with no key and no `--again` now reads history's
indexes, as one with a key does. Earlier releases cannot read a home that has these records.

**Tests.** The story `an_end_that_nobody_saw_stops_a_repeat_even_from_history`,
`testing/regressions/client/repeat-after-a-broken-download-runs-again.py` and
`testing/regressions/connectors/keyless-repeat-runs-again-unseen.py`.
Also `testing/regressions/client/resume-hides-an-end-and-a-keyless-repeat-runs-again.py`.
