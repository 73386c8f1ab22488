# A pending reagent was sent after it had run elsewhere

**Found by** a model that worked on synchronised homes.

**How it showed.** One machine had a reagent's request pending for a worker that was off. The other ran that key on a
second worker, outside any fleet. After a synchronisation, a repeat, `wait` or `resume` sent the saved request, and the
reagent ran twice.

**Cause.** The home compared a key with other workers' jobs only when it signed a new request.

**Fix.** It also does so before any call sends a saved one. That needs one more fact, since a pair that was made with
`--again` must still go. A process that was already sending the request [was stopped later](../the-check-before-sending.md).
One that was left on the mirrors is out of the home's hands.

**Cost.** A pending request that an earlier version made with `--again` needs that once more.

**Tests.** `testing/regressions/client/pending-reagent-is-sent-after-it-ran-elsewhere.py`.
