# `fleet resume` ended the pause after a gap without its ID

**Found by** a model that tested the operator's tools.

**How it showed.** A worker had lost spent keys, and had paused for that. An administrator ran `fleet resume` to end a
pause of their own, and a reagent ran twice.

**Cause.** With no ID, the command took the only pause there was.

**Fix.** It passes over such a pause, as `worker resume` does, and says what that waits for.

**Test.** `testing/regressions/fleet/fleet-resume-ends-the-gap-pause-without-its-id.py`.
