# A repeated `fleet free` freed the worker that had since run the key

**Found by** two models, which tested the core and the operator's tools of 0.6.0.

**How it showed.** A key was freed from a lost worker, and ran on a second, which was then switched off. The administrator repeated
the command to see its report. That freed the second worker's claim too, and a colleague's job used the reagent again.

**Cause.** The command freed every holder that did not answer. It names no worker, so a repeat looked like a new word.

**Fix.** If the roster has ever freed the key, the command only reports, and says who holds it now. `--worker` names the next holder.
The roster decides and not the coordinator, since a first worker that comes back gives up its claim.

**Test.** `fleet/a-repeated-free-frees-the-worker-that-has-since-run-the-key`.
