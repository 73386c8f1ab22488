# After a change of administrator, nobody can rebuild a worker that was off

**Open.** A model found it on the real programs. Its script has the same name, and the fix below is only proposed.

**Kind:** loss

**Needs:** one ordinary fault

**Promise:** CORE-15 and OPS-3: one lost disk loses nothing. The brief has a third of the workers off, some for months.

**Shows:** An instrument is off with an accepted reagent queued. The administrator appoints a successor, who runs `fleet revoke` for her. Both commands exit with 0, and neither mentions backups. The instrument's disk then proves dead. `worker recover` fails for both people, although all three mirrors are whole. The job never ends, and a census can never get that worker's keys. Her key cannot be appointed again. Every run failed. docs/recovery.md half says this ("has run since their appointment"), but the guarantees and known issues have no such exception.

**Cause:** Only a running worker seals its keys to an administrator (`holders`, worker/src/machine/policy.rs). The mirrors obey the revocation at once, and so withhold the only envelope.

**Fix:** Have `fleet admin` pass the workers' keys on, as `keep_backups` does for `rotate-key`. Have `revoke`, `admin --remove` and `invite --replace` name the workers that they would leave with nobody.
