# A restart while one node was down and one had rebooted stopped a fleet's reagents until every absent worker had run

Found by a model that tested the real programs. `testing/regressions/history/a-restart-during-a-nodes-outage-stops-a-fleets-reagents-for-good.py` shows it.

**How it showed.** No disk was lost or restored, and nothing lied. The coordinator's worker restarted, and the first node stayed down for 10 s more. Once that
was back, the coordinator still lacked "the spent keys of away", a worker that was switched off. The only way out was `--without`, which allows a second run.

**Cause.** A start that could not hear the silent member turned the open question into a gap, and a gap begins a census.

**Fix.** If the worker's memo shows that its own log is whole, the manifest keeps that member, with the place where the log ended at the start. Every job
with a key waits, as after a gap. The member's answer then gets the test that the start would have given it. Any entry beyond that place makes a gap,
even one of this log, so a crash between feeding the member and recording its answer can hide nothing. So does its loss or replacement.

**Cost.** The owner has no pause to end meanwhile. The wait ends with the member's return or loss, or with the host's `vouch`.

**Tests.** That script, and the stories `a_reagent_waits_for_the_node_that_was_down_while_another_rebooted`, which had asserted the endless wait, and
`a_node_that_returns_after_two_starts_still_tells_of_a_clone`, with a mutant.

**Left.** [A reboot of the coordinator's machine, or a spare node](a-coordinators-reboot-during-a-nodes-outage-stops-a-fleets-reagents.md).
