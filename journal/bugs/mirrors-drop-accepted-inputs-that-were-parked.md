# Mirrors could drop the inputs of an accepted job

**Found by** a model that read the code. Stories then showed it.

**How it showed.** A job was accepted while its large inputs were on the worker's disk alone, so the loss of that disk would have lost them.

**Cause.** Parking an upload ordered the mirrors to drop it at once. The blob store's word that it was stored could already be on its way, and the worker
accepted the job on that. A clone that was not yet fenced could also park or delete an upload that the other copy had accepted.

**Fix.** That word does not count for a paused upload. Parking and evicting touch only the worker's disk, and report the blob as a stray. The mirrors drop a stray
only if no job has it, and after a commit has shown that no other copy has taken over.

**Cost.** One commit for each upload that is parked, during which the mirrors still hold it.

**Tests.** Stories for the mutants `paused-upload-counts-as-stored`, `evicted-upload-is-dropped-without-a-commit` and `parked-upload-is-dropped-without-a-commit`.
The last runs the real blob store and mirrors. No script shows it on the programs, since it takes a race between two threads, or a clone whose
orders arrive while its commits do not.
