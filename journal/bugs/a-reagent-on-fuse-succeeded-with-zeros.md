# A reagent on FUSE succeeded with zeros

**Found by** a model that reviewed the fix for overlays.

**How it showed.** A worker's folder was on fuse-overlayfs, as in a rootless container without a volume. The disk below dropped a reagent's write,
and the job succeeded with 2,688,895 zeros.

**Cause.** Only the kernel's own overlay was known to hide its disk. FUSE answers a sync of the whole file system without asking anybody.

**Fix.** [The disk below is asked](../dropped-writes.md#asking-after-every-job), and a worker does not start where that is out of sight.

**Test.** The second case of `testing/regressions/runner/a-reagent-on-overlayfs-succeeds-with-zeros.py`.
