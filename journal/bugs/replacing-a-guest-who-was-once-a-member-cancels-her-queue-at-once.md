# Replacing a guest who was once a member cancelled her queue at once

- **Found by.** A model that reviewed the fixes to fleets. No release had it.
- **How it showed.** Her reagent was cancelled seconds after a local `--replace`.
- **Cause.** The replacement was dated by the end of her old entry in the roster.
- **Fix.** Only a name whose grant follows the roster is dated so.
- **Tests.** `fleet/replacing-a-guest-who-was-once-a-member-cancels-her-queue-at-once.py`.
- **Cost.** None.
