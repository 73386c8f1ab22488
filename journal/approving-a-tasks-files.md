# Approving a task's files

**Problem.** All tasks' `covers` were approved at once, before the worker served, and checked in a slot with no limit. That fails queues and takes slots.

**This design was withdrawn,** and is kept as [a patch](approving-a-tasks-files.patch). A second reader showed that it approved a half-copied folder and an edit just after a reload, and pinned a sheet to an outdated minority. The patch ends with repairs for those, which have not been run.

**Design.** Each task has its own `Approval`, and the gate keeps its jobs queued without it. A start or a reload glances at all tasks' files at once, for 2 s or 10 s, so that a reload can object and small files are
approved before it returns. Every task that still lacks approval has one reader, which tries for as long as it takes. Other settings, as from the journal, inherit what was known of the same files.
A shim compares after its claim, on a thread, and a job that is put off returns its task to the reader.

| Option | Verdict |
|---|---|
| Approve again wherever settings are parsed | Not built. A new token would approve edits unasked. |
| Never recall an offer that a shim is preparing, or only claim first | Not built. A hung share would have every slot. |
| One time limit on a shim's check | Not built. 10,000 files on a sound share would never pass, so the limit is on each file. |
| Shims compare only times | Built for over 256 KiB. For a script, every edit would wait 2 s for its times to settle, and reading it is cheap. |
| Leave an unread task out of a member's catalogue | Not built. A pool whose members all wait would refuse its jobs. The member gives a digest of zeros, which loses every vote, and a limit of 0. |

**What is left.** A restart approves an edit, as a reload does, and the manual says so. A job that is accepted before its task's first reading records the digest without the files, so a repeat of its key must spell its defaults alike.
A package's `__init__.py` counts only if `covers` names it, since adding it would change digests that pinned sheets name.
