# A keyless step that was cancelled before it was sent is skipped by `--replace`, and shown as `cancelled` after it has succeeded

**Open.** A model found it on the real programs. Its script has the same name, and the fix below is only proposed.

**Kind:** wrong answer

**Needs:** one ordinary fault

**Promise:** SHEET-15: `--replace` repeats a keyless row whose source was replaced. SHEET-13: two machines get the same job.

**Shows:** The source's worker is off, so the step is unsent when `batch --cancel` stops the sheet. Later `batch --replace` reruns the source, but leaves the step `cancelled`. If instead another machine retries the sheet, the step succeeds. The first home then goes on showing `cancelled`, `started: false`, even with `--retry-failed`, which says "no row has a job that can be retried". So its `--out` never saves the result. K63 covers only keyed rows. Every run failed. Seed 95 of the walks met it too.

**Cause:** `spec_target` (client/cancels.rs) saves that cancel with no sources and no row. `intent_for_sources` (client/submit.rs) sees a change only if the earlier request had sources, so the cancelled one answers for the intent for good.

**Fix:** Count a step's request without sources as having other sources, once one of them has been replaced.
