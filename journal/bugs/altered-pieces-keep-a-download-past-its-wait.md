# Altered pieces kept a download going past `--wait`

**Found by** the outside check.

**How it showed.** With the worker off and every mirror's copy altered, `fetch --wait 5s` never ended. No altered piece
was accepted.

**Cause.** Each batch of pieces was reported as progress, even if all of them failed their check. The fix for
[a moving download](a-moving-download-is-called-stalled.md) extended those reports to a result's first pieces.

**Fix.** A batch is reported only if it has a good piece.

**Cost.** None.

**Tests.** The outside check's scene `lying_about_results`.
