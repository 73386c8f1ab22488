# `worker kept --out` cannot copy output that was kept because its path is too long

**Open.** A model found it on the real programs. Its script has the same name, and the fix below is only proposed.

**Kind:** broken promise

**Needs:** plain use

**Promise:** LIMIT-1 and OPS-11: beyond a limit the rest is kept, and `worker kept --out` copies it whole.

**Shows:** A reagent writes a file under 21 folders of 200 letters. Its note says "its path is too long", and that the owner "can get it with `sealrun worker kept`". That command fails with "File name too long (os error 36)", names no path, and has not copied the file. Nothing is deleted. From reading, the failure also ends a copy of all jobs at that one, and `retire` refuses until the output is removed unsaved. Every run failed.

**Cause:** `visit` and `Kept::copy_to` (worker/src/kept.rs) use whole paths, which Linux limits to 4,095 bytes. The prefixes on both sides count too.

**Fix:** Walk both trees by folder descriptors, with `openat`. Go on to the other jobs after a failure.
