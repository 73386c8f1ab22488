# A dropped job was taken for its key's next job

**Found by** a model that reviewed security. Another showed it on the real programs.

**How it showed.** After `forget-keys` and a new use of the key, `wait` for the first job reported a contradiction.

**Cause.** A request under the floor was called an alias or a conflict of whatever job its key led to, although it may
have run itself.

**Fix.** The journal keeps the time at which keys were last forgotten. A request under the floor that may be older than
that is `unknown`.

**Cost.** After any `forget-keys`, other old requests under the floor get `unknown` in place of an alias.

**Tests.** `a_dropped_job_whose_key_was_forgotten_is_not_taken_for_the_next`, and
`testing/regressions/promises/a-dropped-job-is-answered-with-a-newer-jobs-outcome.py`.
