# A request runs after its `--ttl`, and after `status` has shown its deadline as past, if the laptop's clock stepped forward since it last met the worker

**Open.** Found by a model that tested the real programs. `testing/regressions/known/a-laptop-clock-that-gains-runs-an-expired-request.py` shows it.

**What a user does.** A laptop meets a worker, which is then switched off. The laptop's clock steps 4 minutes forward, which is within the brief's skew.
Alice submits a reagent with `--ttl 10s`, left or pending. The worker returns over 20 s later.

**What they see.** Before that, `status` says "may be accepted until … (11 seconds ago)". The reagent then starts all the same, and succeeds.
(`status` does still say not to run the work elsewhere.) By the code, the lateness equals the step, which is hours if a clock in the wrong time zone is put right.

**How often.** 3 of 3 for both kinds. With a steady clock (the control), both are refused as expired, 2 of 2.

**The cause.** `Core::date` (crates/client/src/core/plan.rs) adds the wall time since the saved card to the card's time, so the step goes into the signed deadline.
The deadline that is shown is by the laptop's own clock, and hides that.

**A lead for the fix.** Save the relay's or the mirrors' time with each card, and take the lesser of the two ages. At least, withdraw and date again an unsent
request once a fresh card shows that its deadline is too far.
