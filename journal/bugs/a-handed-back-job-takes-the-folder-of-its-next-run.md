# A handed-back job took the folder of its next run

**Found by** a model that tested the runner under a pool.

**How it showed.** A member handed a job back and got it again. Seconds into the run its output folder vanished, and the job was `interrupted` with no files.

**Cause.** A workspace was named by the first 16 digits of its job's ID, which all children of a pool's job share. The late clean-up of the first child salvaged the second's.

**Fix.** The name is the ID's last 16 digits. A workspace with the old name still counts, so that jobs outlast an upgrade, but not for a job whose namesake is known to have started while it is not.
Skipping slots that a shim holds was unsafe, since a dead shim's files may lie in one.

**Tests.** `runner/a-handed-back-job-takes-the-folder-of-its-next-run`, and the test in `crates/runner/src/folders.rs` for both names.
