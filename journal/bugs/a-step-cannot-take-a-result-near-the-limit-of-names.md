# A step cannot take a folder that its source delivered, if the names nearly fill the listing, and the note calls the archive malformed

**Open.** Found by a model that tested the real programs. `testing/regressions/results/a-step-cannot-take-a-result-near-the-limit-of-names.py` shows it.

A source succeeds with 75,000 files of long names. A step that takes their folder fails unstarted, with its key spent: "the archive is malformed:
the listing is too long". It fails 3 of 3. With 70,000 files it passes 2 of 2. By arithmetic, with paths of 40 bytes this hits the last seventh of the allowed range.

**Cause.** `Selection::new` (crates/archive/src/selection.rs) puts `source.N/` before every path, and `Manifest::new` applies the wire's 16 MiB to that
listing, which never leaves the worker. By reading, a path within 9 bytes of 4,095 fails likewise.

**Lead.** Stage into the folder `source.N` with the paths as they are, and make the parameters' links apart.
