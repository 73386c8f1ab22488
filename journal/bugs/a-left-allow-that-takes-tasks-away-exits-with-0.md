# A narrower `fleet allow` exited with 0 while it was only left

**Found by** a model that tested access.

**How it showed.** With the coordinator off, `fleet allow` took tasks or time away and exited with 0. The person went on running
them.

**Cause.** The exit code went by the command's name.

**Fix.** It goes by `Edit::takes_away`, which compares the draft with the roster before it. That also covers an invitation or
ticket that withdraws an unexpired one.

**Test.** `testing/regressions/access/a-left-allow-that-takes-tasks-away-exits-with-0.py`.

**Cost.** Such a command now exits with 14 while it is left. It still prints its ticket.
