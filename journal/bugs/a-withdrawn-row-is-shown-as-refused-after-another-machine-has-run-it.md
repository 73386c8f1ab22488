# A keyless row whose cancelled request expired stays `refused`, although another machine has run it, and the advice runs it again

**Open.** A model found it on the real programs. Its script has the same name, and the fix below is only proposed.

**Kind:** wrong answer

**Needs:** one ordinary fault

**Promise:** The reference: if the worker has a job "from a sheet with just the same rows", "the row gets that job". SHEET-16.

**Shows:** The worker is off. The desktop sends a sheet, cancels it, and the request expires, by default after an hour. Later the laptop runs the sheet, and the row succeeds. With everything on, each repeat on the desktop gives `refused`, `started: false` and exit code 13, so `--out` never saves the result. It adds "to run one after all, run it alone with --again", which is a second run. Without the cancel, the row gets the laptop's job. Every run failed.

**Cause:** `Core::withdrawn` (client/core/plan.rs) lets the refusal answer for the intent. For keys, `learn_withdrawn` first asks the worker. For rows, the series has the worker's `past.own`, but `Standing::is_outdated` heeds only reruns.

**Fix:** Count a row as outdated if its request was turned away and the worker has a job of this sheet for it.
