# A left cancel was void by the time that its worker read it

**Found by** two models, which tested left jobs and the core.

**How it showed.** A worker was off for 8 days, and then ran a queued reagent whose cancel had been left. A left cancel
by key was also void if the laptop's card was from before a step of the worker's clock, a new epoch or a new grant.

**Cause.** A mirror dropped every item after 7 days, although an accepted job never expires. And a cancel by key is a
request, with a deadline, an epoch and a grant.

**Fix.** A mirror keeps an item of cancels until its worker has read it. A left cancel by key is judged under its user's
present grant, in any epoch. One that has expired is still never accepted, but is answered last, and meanwhile cancels
that user's left requests for its key. Accepting it was tried first, and broke the simulator's rule that nothing is
accepted after its deadline.

**Cost.** Cancels for a worker that never returns stay, within their quota, until it is reclaimed.

**Tests.** The stories in `testing/sim/src/story/left/late.rs`, and
`testing/regressions/connectors/left-cancel-expires-before-its-job.py`,
`testing/regressions/core/left-cancel-from-a-home-with-an-old-card-is-void.py`,
`testing/regressions/core/after-a-clock-step-left-jobs-and-cancels-expire.py` (its case of a cancel).
