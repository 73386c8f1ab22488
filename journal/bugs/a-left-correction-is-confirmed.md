# A correction of a left job was confirmed, and the mistake ran

**Found by** a model that tested the clients.

**How it showed.** With the worker off, a user left a job, and then left it again with a corrected parameter. That
exited with 0, and `status` showed the correction. The worker ran the first.

**Cause.** A keyed request was compared only with requests for the same work. Other work was left to the worker, whose
`conflict` came days later.

**Fix.** While the worker is off, `--leave` refuses with `key_taken` if the home has other work of this user under the
key that is left or accepted, and names it.

**Cost.** The home compares requests exactly, so it also refuses a spelling that the worker would have taken for the
same work.

**Tests.** `other_work_is_not_left_behind_a_request_that_will_take_its_key`, and
`testing/regressions/client/left-correction-is-confirmed-and-the-mistake-runs.py`.
