# rsync takes back a home's last second

`rsync -u` compares whole seconds, and within one it copies any file whose size differs. If a segment is copied and then grows in that same
second, the next synchronisation can put the shorter copy over it. `--modify-window=-1` does not help. The home then has no trace of those requests.
`batch` said that it resumed, and ran each row without a key again: 8 times of 8 when we aimed at it, and for one sheet in 467 unaimed synchronisations under load.
The earlier tests slept for a second before each synchronisation.

`batch` now notes each row's job in a file that never changes, and stops if the outbox lacks one of those requests. That also covers a sheet's record that arrives before its segment.
It costs one more synced file for a sheet that sends rows without keys, or two if some are sent in turn, and about 70 bytes for each such row.

**Still open:** nothing is noted for a job with a key, for `run`, `submit` and Python, or for a `batch` that is killed between saving a request and noting it.
So the home can fail to keep a key from a second worker outside a fleet, or to stop the repeat of an open job without a key.

| Also considered | Outcome |
|---|---|
| The segment's length in a note of fixed size, which rsync leaves alone | [Built](../copies-of-a-home-length-note.patch). It stopped every repeat on the writing machine. But rsync does not carry that note to the other machine either, which ran the sheet again. |
| A time of change that gains a second with each append | Not built. It drifts into the future, and each write first sets it back, so that an older copy looks newer. |
| The length in the name of an empty file, renamed at each sync | Not built. It should close the rest, but makes every turn list the folder, and would stop a machine whenever the other was writing during a synchronisation. |

Tests: `client/rsync-takes-back-a-homes-last-second`, and the expected failure `client/rsync-takes-back-a-reagents-request`.
