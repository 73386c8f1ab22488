# rsync takes back a home's last second

`rsync -u` compares whole seconds, and within one it copies any file whose size differs. If a segment is copied and then grows in that same
second, the next synchronisation can put the shorter copy over it. `--modify-window=-1` does not help. The home then has no trace of those requests.
`batch` said that it resumed, and ran each row without a key again: 8 times of 8 when we aimed at it, and for one sheet in 467 unaimed synchronisations under load.
The earlier tests slept for a second before each synchronisation.

`batch` now notes each row's job in a file that never changes, and stops if the outbox lacks one of those requests. That also covers a sheet's record that arrives before its segment.
It costs one more synced file for a sheet that sends rows without keys, or two if some are sent in turn, and about 70 bytes for each such row.

That left jobs with keys, `run`, `submit` and Python, so a reagent's key could reach a second worker. Each sync of a segment now also makes a hard link
to it, `outbox/spares/SEGMENT@EXTENT`, and removes the previous one. rsync replaces a file by renaming, so the longer file survives there, and no copy
with that name can lack those requests. A turn that finds the folder changed compares the spares with their segments. It saves the missing jobs as one more segment,
which is merged like a conflict copy. That works after a reboot and on the other machine too, and refuses nothing.

It costs a link and an unlink for each sync, and no further sync; that was not timed. A tool copies the live segment twice, and a one-way backup
that never deletes keeps a copy for each of its runs. Two-way rsync leaves an empty file for each. A spare that arrives before its segment has grown can leave a small needless segment.
A tool that runs during a submission may report that a file has vanished.

**Still open:**
- Windows makes no spares, and neither does a disk that has no hard links or no room for one. `rsync --inplace` overwrites both names.
- A power cut can lose the newest link, which matters only if it was the segment's first.
- Spares are kept for the last two segments of the five latest writers. An older segment's shorter copy can still come back, if no synchronisation has finished since.

The simulator's disks have hard links only in the story below.

| Also considered | Outcome |
|---|---|
| The segment's length in a note of fixed size, which rsync leaves alone | [Built](../copies-of-a-home-length-note.patch). It stopped every repeat on the writing machine. But rsync does not carry that note to the other machine either, which ran the sheet again. |
| A time of change that gains a second with each append | Not built. It drifts into the future, and each write first sets it back, so that an older copy looks newer. |
| The length in the name of an empty file, renamed at each sync | Not built. It should close the rest, but makes every turn list the folder, and would stop a machine whenever the other was writing during a synchronisation. |

Tests: `client/rsync-takes-back-a-homes-last-second`, `client/rsync-takes-back-a-reagents-request`, and the story `a_shorter_copy_of_a_segment_takes_back_no_request`.

The links still ran a reagent twice on Windows, without hard links, with `--inplace`, and once an old segment's link was deleted. They are gone:
[a segment is now named for its content](../names-for-contents.md). `client/rsync-takes-back-a-request-that-no-link-keeps` tests `--inplace`.
