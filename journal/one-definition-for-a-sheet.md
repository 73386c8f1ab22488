# One definition for a sheet

## The problem

A model rolled a new version of a task out to a pool, as an administrator would, and got three wrong answers.

- With 25 of 40 members off, it updated the other 15. The pool ran nothing, and said that all members were off. When one old machine came on, all 30 jobs ran the old version.
- It updated the members during a sweep. 223 jobs ran one version and 377 the other, and `batch` said "600 succeeded".
- One member had an older script behind the same command. 6 of 18 answers differed, all under one `definition`.

## Pins

| Option | Outcome |
|---|---|
| The client names a definition in each request | Not built. A sheet that is saved offline knows only an old one, and could wait for good. |
| The pool pins when it accepts the first row | Not built. It accepts while members are off, and those may be updated before any job is given out. |
| The pool pins when it first places a row | Built. |

The request needs a name for its sheet that survives a resume and changes with `--again`. A digest of the sheet's text does the first alone, and a random
name the second alone. The rows' intents and keys do both, since the home already keeps intents for just that. Replacements get a random name.

The pool learns of a reload up to 2 s late, and a child may wait on its member for longer. So the member checks the digest twice, and hands the child back.

A sheet that was sent in those 2 s, or before the reload that `covers` asks for, was at first [pinned to a definition that nobody had](bugs/a-sheet-waits-for-a-definition-that-never-ran.md).
So a pin under which nothing can have run is now dropped.

An edited sheet has a new name, so its new rows can run another version than its old ones. So can a sheet on a named worker that is reloaded. `batch` says so in both cases.

## Votes

A member has a vote until it is known to be silent. Counting only those that have answered would let the first to answer after a restart decide alone.

## `covers`

Hashing at each reload is not enough, since a `git pull` changes a script with no reload. So the shim checks before each job.

| Option | Outcome |
|---|---|
| The worker takes the change by itself | Not built. A copy of several files is not atomic, and every other change of a task needs a reload. |
| Wait whenever a file's times change | Not built. A backup or a `touch` would stop the task. |
| Compare times, and read the files again only if those differ | Built. Times from the last 2 s prove nothing, as on FAT. |

Paths must be full ones. The worker's folder is hidden from tasks, and an included file can be restored to another place.
Nothing here was timed. A task without `covers` makes no further system call.
