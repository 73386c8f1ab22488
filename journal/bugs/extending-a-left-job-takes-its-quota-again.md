# Repeating `submit --leave` with a longer `--ttl` uploads and charges the same input again, so a large left job cannot be extended

**Open.** Found by a model that tested the real programs. `testing/regressions/results/extending-a-left-job-takes-its-quota-again.py` shows it.

A job with a 5 MiB input is left for an hour, under a `--left-quota` of 8 MiB. The worker stays off, so the user repeats the command with
`--ttl 7d`, as scientist.md allows. It fails with `left_quota`, and only the first deadline stands. Where the quota suffices, the input crosses
the line again, and the mirrors keep both. It fails 3 of 3. The control, with the same `--ttl`, passes 2 of 2.
By the code, an unchanged command does the same once half of its time has passed (`ends_early`, client/src/core/left/plan.rs).

**Cause.** The later deadline needs a new request. `take_spare` (client/src/client/spool.rs) reuses sealed inputs only from requests that have
expired, so they are sealed again under a new blob ID, and `Left::obstacle` (mirror/src/left.rs) adds both up.

**Fix.** Let the new request name the same blob. `blob_is_taken` (worker/src/machine/uploading.rs) must then not refuse a twin with the same key.
