# A replaced reagent goes to a second worker while the first is off

**How it shows.** One home replaces a cancelled job. The replacement is left on the mirrors, or has run and nobody answers. Another home
then runs the reagent on a second worker, outside a fleet.

**Cause.** That home takes silence, or a deposit that is older than the left request, to mean that the job has no replacement.

**Tests.** `client/replaced-reagent-goes-to-a-second-worker`.

**Fix.** The client refuses the move unless the first worker itself answers, or both workers are in one fleet.

**Cost.** A reagent leaves a worker that is off only with `--again`, even if its user has one home. Release 0.4.0 needed no such word.
