# Sections with odd labels ran as jobs

**Found by** a model, on real processes.

| The sheet | What happened | Now |
|---|---|---|
| `[samples],pooled` below a table that is in no section | The label and its section ran as reagents. | Refused. A formula such as `[Na+]` is still a value. |
| `#[samples]`, which an error of 0.4.0 advised | The section ran. | Refused, unless the next row is a comment too. |
| Two Illumina sheets, joined where the first had no last line break | `S1[Header]` and the second's settings ran. | Refused. |
| A parameter's name in `[Header]` | It was taken for the table's header, and an error advised `--section Header`. | Illumina's settings hold no table unless `--section` says so. |
| A sample added below `[Settings]` | It was dropped in silence. | Refused if it has three cells or more. With two it is still taken for a setting. |
| `[Plate2_Data]` above `[Data]` | It was skipped in silence. | It is named. |
| Two sections named `Data` | The error advised `--section`, which gave the same error. | It advises a sheet for each. |

**Cause.** A row was either exactly a label or a job, and every section with a name like Illumina's was taken to hold no other sample.

**Test.** `testing/regressions/client/sections-with-odd-labels-run-as-jobs.py`.
