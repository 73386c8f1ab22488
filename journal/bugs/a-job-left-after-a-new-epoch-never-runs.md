# A job was confirmed as left for an epoch that had ended

**Found by** a model that tested the operators' tools.

**How it showed.** A worker began a new epoch, and was later off. A user who had not reached it since ran `submit
--leave`, which succeeded. The worker dropped the request, and `wait` said `unknown`.

**Cause.** The request named the saved card's epoch, and the mirrors did not know the worker's.

**Fix.** The policy and the item's cover each name an epoch, and a mirror refuses an item whose epoch differs. The user
is told at once. Signing a new request on the mirrors' word would let a lying one have work run twice.

**Cost.** Two optional fields. Such a home can leave nothing until it has reached the worker once.

**Tests.** The story `a_request_for_an_earlier_epoch_is_not_called_left`, and
`testing/regressions/operator/job-left-after-a-new-epoch-never-runs.py`.
