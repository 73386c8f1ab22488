# A result that was just fetched is still said to expire

**Found by** a Python test, during [the parked work](../parked-work.md).

**How it showed.** On a busy machine, `attach` straight after `fetch` once gave the job an `expires_at`.

**Cause.** The client recorded in the background that the result was saved, so the next call could look first.

**Fix.** `fetch` waits for that record if the result would otherwise expire. Small and keyed results have no such date, and do not wait.

**Test.** `test_a_result_that_was_fetched_in_a_busy_home_does_not_expire` holds the home's lock for a second, which lets the look win.
