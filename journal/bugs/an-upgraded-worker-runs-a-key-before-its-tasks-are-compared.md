# An upgraded worker runs a spent reagent before its tasks have been compared

**Open.** A model found it on the real programs. Its script has the same name, and the fix below is only proposed.

**Kind:** second run

**Needs:** plain use (an upgrade in the guide's order)

**Promise:** FLEET-1 and FLEET-2. docs/upgrading.md: if workers differ on `require_key`, "that task's keyed jobs wait after the upgrade".

**Shows:** Under 0.5.0, `b` has `require_key` on a task, and `a` lacks it. `a` is off while the node, coordinator and `b` are upgraded. FC1 runs on `b`, and a colleague leaves FC1 for `a`. `a` then starts as 0.6.0, and runs FC1 at once, even with the coordinator on. With that off, the window lasts until it returns. 3 of 3 runs failed in both cases. Unlike K16, every machine runs 0.6.0 at the second start.

**Cause:** `worker/src/machine/claims/tasks.rs`, `follow_tasks`, journals every task as agreed if an earlier release had uploaded its keys, although no coordinator has seen its tags. The first batch has none either (`reads_tasks` is still false), so the job beats the dispute. `handle_disputes` likewise journals agreement under a coordinator of 0.5.0, which outlasts that one's upgrade.

**Fix:** count a task as agreed only once this coordinator has answered about it.
