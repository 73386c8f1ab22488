# Fifth review of the fixes after 0.5.0: the reviewers' own fixes, and the limits' scripts

A model did this review, and wrote none of the code under review. It read the fixes that [the first](review-of-the-twenty-fixes-1.md) and
[second](review-of-the-twenty-fixes-2.md) reviews had made, and the scripts of [the limits](the-limits.md). The review was short, and built nothing.
Its trials used a build of a625a72a, on one busy machine.

## What was wrong

**A backup's blob is still written over holes that the task made.** [The fix](bugs/a-backups-blob-overwrites-the-real-output.md) tells a task's zeros from a hole, but
takes every hole for the worker's. A task wrote 64 MiB, a backup was taken, and the task then punched the data out. After the backup had stood in for the worker,
24 MiB of the result were stale, and no copy was right. Truncating the file and regrowing it did the same. The job is `interrupted`.

It is open, as `results/a-backups-blob-fills-the-holes-that-a-task-made.py`, which passed without the backup's start. A fix might count a hole as the worker's only
in the chunks that the folder's mark covers. That was not tried.

## The other fixes

| Fix | Verdict |
|---|---|
| Keyed jobs wait for a rebooted mirror's proof (425d75a3). | Sound. The new condition includes the old one, and is checked before a start is recorded and again before its launch. **Ran:** a keyed job was queued before the original was cut off, and its copy ran it. The original came back to a restored, rebooted mirror, ran keyless work, and did not start that job. |
| The all-clear's old names wait for a reading (ff732864). | No fault found. A draining node says yes without an eject, so that was tried. **Ran:** with three nodes, the worker off and the other copy rotten, it never said yes in 60 s. A drain with no rot did not end either, since the worker had yet to move. A drain with a spare node was not tried. |
| A disk that has caught up starts with a node down (cd74855f). | Only read. Damage, or a copy of a later term, clears the new mark. An old disk that carries the mark is no worse off than any other old disk. |
| A recovery links sparse files (8c6f00b3). | Only read. Release 0.5.0 gave the mark of the worker's holes the same name, so its folders are still copied. |
| FUSE, and a worker that once had reagents (d451daed). | Only read. No fault found. |
| Every many-zero key is filed under its bare form (512e0bbf). | Only read. The lookup drops uses that are not shared, so another task's key refuses no reagent. |

## The twenty scripts of the limits

Each keeps its fault, and each has an assertion that a wrong product would fail. All twenty passed. A first run was cut off by the reviewer's own time limit
after eighteen, and the last two were then run by themselves. No product code was broken to see one fail.

They prove less than their former selves in three ways:

- The three `a-home-keeps-its-job-…` no longer repeat the key from a second home. The first home may answer from its own record, so what they ask of the worker
  is only that the earlier key stays spent and a new one runs. No script now shows that limit's second run.
- Those three, the two about short jobs, and those about plain `cp`, a lost result and a recovered key would also pass if their faults stopped having any effect.
- `a-revocation-that-the-relay-hides-was-never-confirmed` repeats the revocation before Ada tries, so it shows the warning and the remedy, and not the exposure.

No bug that was to be fixed has been relabelled as a limit. Two refusals that the journal once called open are now called limits: a job that was left under an ended
grant, and a key that a departed worker holds. Both are true answers that start nothing, and their scripts show the way on. The sound job that fails for
stopping a piped helper is the most doubtful. An earlier fix caused it, and a seccomp listener might tell who sent the signal.

## The documents

A script checked about 1,240 relative links and their anchors, in every Markdown file of the repository, and all resolve.
