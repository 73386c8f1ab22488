# A key that an earlier release spent runs again in a fleet if it is retyped

**Found by** a model that tested upgrades.

**How it shows.** 0.3.0 spent `40.000` on one worker. After the upgrade, another worker of the fleet refuses that key as ambiguous, where
0.3.0 gave `conflict`. Its user retypes it as `40000`, and the reagent runs again. `4.0117E+04` and `40117` do the same. By the code, so does a sheet's `NA` or `="007"`.

**Cause.** The refusal comes at admission, before any look at the fleet's claims. The spent key's claim is that of `40`.

**Fix.** A fleet's worker asks [the coordinator](../coordinator.md) before it judges the spelling, so a spent key is a conflict
that names its worker. Making `40` a lookalike of `40000` would have refused ordinary serial numbers for good.

**Tests.** `a_spent_key_that_today_is_refused_as_ambiguous_is_a_conflict` in the simulator, and
`testing/regressions/operator/refusal-of-an-earlier-releases-key-leads-to-a-second-run.py`, which needs 0.3.0's program.
