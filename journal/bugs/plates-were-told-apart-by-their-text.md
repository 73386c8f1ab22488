# Plates of one template were told apart by their text

**Found by** a model that tested the clients, partly with random histories of plates against a model of its own.

**How it showed.** Keyless sheets with one text and different input files ran again, or gave the jobs from before
`--again`. The tests are in `testing/regressions/client/`.

| Test | What happened |
|---|---|
| `plate-moved-back-to-the-working-folder-runs-again.py`, `edited-plate-in-another-plates-folder-runs-again.py` | A plate took the series of another's path, and ran again. |
| `moved-plate-gets-old-jobs-once-another-plate-is-collected.py` | A plate took the series of another with the same rows, where it had older or refused jobs. |
| `resume-reruns-a-row-that-another-plate-dropped.py` | An adopted row was not sought in the sheet's own series. |
| `resume-after-an-upgrade-runs-a-plate-again.py` | The series that a path left did not become kin. |
| `moved-plate-from-an-earlier-release-runs-again.py`, from a model that reviewed the fix | 0.3.0 kept no list of former series. The first, which is named for its rows, is now always kin. |
| `resumed-again-of-a-piped-sheet-gives-the-old-jobs.py` | A pipe noted no series as replaced, so kin answered for its unsent rows. |
| `another-plate-lifts-the-guard-of-an-unfinished-again.py` | A second plate joined the open series, and removed its mark. |

**Cause.** A job is found by its series and its inputs' contents, but the series was chosen before any input was read.
[Kin](resume-runs-a-second-plates-rows-again.md) made up for that case by case.

**Fix.** The rehearsal takes a fingerprint of each keyless row's inputs: their contents up to 1 MiB, or else their inodes,
sizes, times and first bytes. A sheet with known fingerprints brings its series to any path. `--again` notes the fingerprints
that it was said for, which no kin answers, and marks them too. Any other sheet is chosen as before, with wider kin.
Hashing large inputs whole would hold up the first row until all were read.

**Regressions,** found by a model that reviewed this fix. Sizes, seconds and first bytes alone took two plates of images
for one (`plates-with-one-fingerprint-run-again.py`), so the inode counts too. A row without files put a plate between the
old rule and the new (`resume-gives-an-unmoved-plate-the-jobs-from-before-its-again.py`), so one condition now chooses.
A new plate with three standards passed for an edit (`new-plate-with-three-standards-asks.py`), so an edit must only
add rows or only drop them.

**Result.** The random histories found a fault in 6 of 77 before, and in none of 450 after the main fix.

**Cost.** Up to 1 MiB more is read for each such row, and a run saves up to four more small files.

**Limits.** Large inputs that were copied, or moved to another file system, are not recognised. A sheet that is moved, run with
`--again` and moved back gets its path's earlier jobs, as a copy would, unless it has input files and was not edited.
That is open, with no fix tried for the edited one: `edited-plate-that-returns-gets-older-jobs.py` is expected to fail.
A plate that last ran with `--again` under 0.3.0 is not found once it has moved, if another of its template did so later.
