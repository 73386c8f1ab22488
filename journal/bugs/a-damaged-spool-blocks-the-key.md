# Damaged sealed inputs blocked their key

**Found by** a model that tested failing disks.

**How it showed.** With one bad bit in the spool, a repeat with the same sound file stayed pending until the deadline.

**Cause.** A repeat took over only if the spool's file was gone.

**Fix.** A repeat reads the sealed inputs that its key's requests have yet to send, and takes over if any piece is bad.

**Cost.** Such a repeat reads those inputs once more.

**Tests.** `testing/regressions/stress/a-damaged-spool-blocks-the-key.py`.
