# `retire` succeeds halfway through replacing a mirror, and the new one never gets a copy

**Open.** A model found it on the real programs. Its script has the same name, and the fix below is only proposed.

**Kind:** broken promise

**Needs:** one ordinary fault, and a second to do harm

**Promise:** docs/reference.md: `retire` "also finishes any move that `worker mirrors` has asked for".

**Shows:** One of three own mirrors is lost. `worker mirrors --use` names a new one, and `retire` follows at once and exits with 0. The log shows a set of two, so the new mirror has nothing. The folder goes, and then one more mirror. With two of the three named mirrors on, `worker recover` finds no keys. A host's pool is left in the same way. Every run failed. **0.6.0 has it too.** The window was about half a second here.

**Cause:** The set first drops the silent mirror, and adds the newcomer in a second step. Between them `is_leaving_mirrors` (journal/report.rs) is false, since it looks only for unwanted members.

**Fix:** Also wait for each named mirror that answers and is not yet a member.
