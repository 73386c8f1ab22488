# A killed script's forked children kept the home locked

**Found by** a model that tested the connectors.

**How it showed.** A script with a process pool was ended while it saved. `cancel` then gave `home_locked` until the
idle children were killed.

**Cause.** The lock was on a file that stayed open for the life of the client, and that the children shared.

**Fix.** Each lock is taken on a file that is opened for it. A child shares it only if the fork and the kill both fall
within that one turn.

**Cost.** An open and a close for each turn.

**Tests.** `the_lock_is_not_on_the_file_that_a_forked_child_would_share`,
`testing/regressions/connectors/forked-child-keeps-the-home-locked.py`.
