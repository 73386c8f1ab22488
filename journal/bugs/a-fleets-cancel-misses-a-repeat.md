# `fleet cancel` of a repeat's ID was confirmed, and the job ran

**Found by** a model that tested the core.

**How it showed.** A second machine left a repeat of a queued job, and printed the repeat's ID. An administrator
cancelled that ID, the worker confirmed, and the reagent ran.

**Cause.** An order looked only among unfinished jobs, and an alias is none.

**Fix.** It follows the alias, as the user's own cancel does.

**Test.** `testing/regressions/fleet/fleet-cancel-of-a-repeats-id-does-nothing.py`.
