# A sheet's later sections ran as jobs

A row in brackets ended the table only if the table's own section was called `Data` or `…_Data`. In a Cell Ranger sheet
that a spreadsheet had padded, the label `[samples]`, its header and its rows therefore all ran, under keys of their own.
Below an Illumina `[Data]`, a lab's `[Bioinformatics]` was refused even with `--section`, and the error's advice, a `#`
before the label, joined that section to the table.

Now any label ends the table. A later section is skipped and named. If it might hold more samples, the sheet is refused
until `--section` says which one to read, and no error suggests removing a label. Skipping every later section unasked
would be simpler, but a `[Plate 2]` among the samples would then drop them with exit code 0.

Tests: `client/later-sections-of-a-10x-sheet-run-as-jobs`, and two in `crates/sheet/src/tests.rs`, which also follow the advice.
