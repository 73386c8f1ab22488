# A step could not take a folder whose names nearly filled the listing

**Found by** a model that tested the real programs.

**How it showed.** A source succeeded with 75,000 files of long names. A step that took their folder failed unstarted: "the listing is too long".

**Cause.** `Selection::new` puts `source.N/` before every path, and the wire's 16 MiB were applied to that listing, which never leaves the worker.

**Fix.** That listing has no such limit.

**Test.** `testing/regressions/results/a-step-cannot-take-a-result-near-the-limit-of-names.py`.
