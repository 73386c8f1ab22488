# `fleet resume` sends nothing to a worker that is off, so a pause that was ordered meanwhile cannot be taken back

**Open.** Found by a model that tested the real programs. `testing/regressions/history/fleet-resume-does-not-wait-for-a-worker-that-is-off.py` shows it.

An administrator runs `fleet pause w` while `w` is switched off, which succeeds, and later `fleet resume w`. The reference says of `pause`, `resume`
and `cancel` that "each order waits for a worker that is off". But `resume` exits with 1: "no answer from w, so nothing was sent". The worker comes
back paused, and its left and queued jobs wait until somebody resumes it while it is on. The refusal is clear, so the harm is small.

It fails 3 of 3. The control, with the worker on, passes 2 of 2.

**Cause.** `Action::Resume` names a pause's ID, which `pick` (cli/src/commands/fleet/mod.rs) reads from the worker's live status. The worker draws that
ID only when it obeys the pause (`new_pause`, worker/src/machine/pauses.rs), so a pause that is still waiting has none that could be given by hand.

**Fix.** Derive an ordered pause's ID from its fact in the roster, so that `resume` can name it with the worker off. Or correct the reference.
