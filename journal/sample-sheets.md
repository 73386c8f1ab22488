# Resuming a sample sheet that has no keys

A batch that is killed and run again must repeat nothing, even where its rows have no keys. So something other than a key
has to say "this row, in this run of this sheet". These options were weighed by their failure cases, not measured:

| Identity of a row | What goes wrong |
|---|---|
| A key made from the row | It spends the worker's ledger for good, satisfies `require_key` without a person having named the job, and makes a deliberate second run impossible. |
| The sheet's bytes and the row's number | Fixing one cell, or saving the file from another program, reruns every row. |
| The sheet's path and the row's content | Renaming the file reruns every row, and a pipe has no path. |
| The row's content alone | Two unrelated sheets that share a control row get one job between them. |
| **A series, found by the sheet's path or else by its rows; the row's content; its count among identical rows** | Editing and moving a sheet at once would start a new series, so one that shares most rows with an earlier sheet is stopped until the user chooses. |

The last one is used. Where it errs in the other direction, as when next week's plate is saved over this week's with an
identical row, the row gets its old job and a note names `--again`. That costs a command rather than a reagent.

Two mistakes were found by tests on real processes and by feeding the reader a sheet saved in about 170 different ways:

- The row's content held the *path* of an input file, so a rerun after the file had changed returned the old result. The
  client now mixes in the hash of the packed inputs.
- Numbers were passed on as typed. A spreadsheet that saves `0.50` as `0.5` would have made the row new work, or a conflict
  if it had a key. Each int, float and bool now gets one spelling.

A column that is no parameter is an error, although sheets often have one for remarks. Ignoring it would let a mistyped
heading fall back on a parameter's default, and 384 runs with the wrong cycle count cannot be taken back.
