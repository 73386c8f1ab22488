# `--leave` confirmed a job that kept an earlier, shorter deadline

**Found by** a model that tested the clients.

**How it showed.** A job that was left for a day and then left again for a week kept its day. A sheet without keys that
was first tried without `--leave` kept its hour. Both exited with 0, and never ran. So did a repeat of a job whose
cancel was left.

**Cause.** A request that was left already, or had no key, served any repeat.

**Fix.** A keyed request is followed by a new one if it was made for less time than is now asked, or has under half of
that left. Without a key a second request could be a second run, so while the worker is off the command is refused with
`bad_ttl`. A cancelled request no longer counts as left.

**Cost.** Such a sheet can be left only for its first `--ttl`. A second request uploads large inputs again.

**Tests.** `a_request_is_not_left_for_much_less_time_than_was_asked`, and
`testing/regressions/client/leave-confirms-a-job-that-expires-early.py`.
