# A bad block in its journal kept a worker down

**Found by** a model that tested under failing disks.

**How it showed.** After one bit had rotted under Btrfs, each start ended with "Input/output error", and named no file
and no remedy.

**Cause.** Only bytes that read wrongly counted as damage.

**Fix.** At a start, blocks of a segment that fail three times while others can be read become zeros, and the usual
mending follows. The original segments stay in `journal.unreadable-N`, in case the mirrors lack something. Any other
failed read, of a mirror's too, still stops the program, and now names the file and the remedy. A mirror does not set
its store aside for one, since it may be the last copy.

**Cost.** The owner must delete that folder. A bad first block of a segment needs `worker recover`.

**Tests.** `an_unreadable_sector_is_damage`, and
`testing/regressions/stress/a-bad-block-in-its-journal-keeps-a-worker-down.py`.
