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

That still ran a reagent twice on Windows, without hard links, with `--inplace`, after a power cut that lost the link, and once an old segment's
spare was deleted. The mistake was to use only the spare's bytes, when its name is evidence too. So a spare is now an empty file where no link
can be made, is renamed and synced before anything is sent, and is emptied in place of being deleted. If a name promises an extent that neither the segment
nor any spare has, the home takes no new job, until the longer file arrives or `repair` waives it. Questions and cancels go on. A waiver is one more empty
file, since a tool would bring a deleted spare back.

Each sync of the outbox now has a rename and a third flush. A tool copies the live segment twice, and two-way rsync leaves an empty file for each of its runs.
A tool that runs during a submission may report that a file has vanished. If it brings an empty spare before the segment, that machine waits for the next synchronisation.

| Also considered | Outcome |
|---|---|
| The segment's length in a note of fixed size, which rsync leaves alone | [Built](../copies-of-a-home-length-note.patch). It stopped every repeat on the writing machine. But rsync does not carry that note to the other machine either, which ran the sheet again. |
| A time of change that gains a second with each append | Not built. It drifts into the future, and each write first sets it back, so that an older copy looks newer. |
| A small file of its own for each sync | Not built. It would bring the requests back on every disk, but costs two flushes, and only its writer could tell when it may go. |

Tests: `client/rsync-takes-back-a-homes-last-second`, `client/rsync-takes-back-a-reagents-request`, `client/rsync-takes-back-a-request-that-no-link-keeps`,
and the stories `a_shorter_copy_of_a_segment_takes_back_no_request` and `a_home_without_hard_links_sends_nothing_while_it_lacks_a_request`.
