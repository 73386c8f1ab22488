# A row gets another job only by naming its last

In 0.6.0 a worker took a row with other content for a new one. A step's content holds its sources' IDs, and two homes can have different IDs for one key: an alias
of a left request, or a job that has since been replaced. [Steps then ran twice](bugs/a-step-that-two-machines-left-runs-twice.md) in plain use.

| Option | Verdict |
|---|---|
| Resolve aliases before comparing | Too narrow. Aliases expire, other workers' are unknown, and a replaced source is no alias. It is kept only to turn a conflict into an alias. |
| Let the worker retry by the row's name | A second machine would retry the first one's retry. |
| Answer a retry with any later job of the row | One plate would get another's control. Only the request's own sheet, and that of the job which it names, may answer, [except for a step's new sources](bugs/a-plain-repeat-runs-a-step-again-that-succeeded-in-a-grown-sheet.md). |
| Make other sources a conflict, unless the request names the row's job | Chosen. Whatever a home has missed, the worst outcome is a conflict that names the job. |

The home must then name the job itself when a step's source has been replaced. It does so in `Core::plan`, as a retry, which the worker refuses for a success. Sending
every such step as a rerun would repeat a success whenever two IDs of one source were mistaken for two sources. A success is therefore followed only if a source was
accepted after its end, as when the lab has freed that source's key.

The plan was to delete the intents that 0.6.0 derived from a step's sources. They are no longer made, but are still looked up, since a worker of 0.5.0 remembers
no row, and the home is then the only guard.

These options were weighed by reading, and only the last was built.
