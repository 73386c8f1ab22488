# A broken copy of a home destroyed the original

**Found by** a model that tested the clients.

**How it showed.** `cp` broke off within a segment, and the laptop said `damaged_outbox`. `rsync -au` in both directions
then put the half file over the whole one.

**Cause.** The half file had the whole one's name, and a later time.

**Fix.** Whoever finds a segment shorter than its name dates it back, so the next synchronisation mends it. Moving it
aside would be unsafe, since some tools pass a deletion on.

If the synchronisation comes before any command on the laptop, no code of ours runs. `repair` mends a writer's last two segments
from their copies, and [refills the others from the workers](rsync-puts-an-unread-half-copy-over-the-whole-segment.md).

**Cost.** A purge of old files would take a segment that is cut short, and not yet repaired.

**Tests.** `testing/regressions/client/a-broken-copy-of-a-home-destroys-the-original.py`.
