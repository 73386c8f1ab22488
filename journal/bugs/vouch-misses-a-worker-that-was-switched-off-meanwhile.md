# `relay vouch` misses a worker that was switched off meanwhile

**Found by** a model that tested absent workers.

**How it showed.** The worker started with a gap, although the host had vouched for the reboot.

**Cause.** The manifest named the silent member, but not whose reboot it was about.

**Fix.** It now names the rebooted mirrors too. A start needs no word from the silent member if all of those say that they were vouched for.

**Test.** `testing/regressions/absence/vouch-misses-a-worker-that-was-switched-off-meanwhile.py`.
