# Resuming a sample sheet that has no keys

A batch that is killed and run again must repeat nothing, even where its rows have no keys. So something other than a key
has to say "this row, in this run of this sheet". These options were weighed by their failure cases, not measured:

| Identity of a row | What goes wrong |
|---|---|
| A key made from the row | It spends the worker's ledger for good, satisfies `require_key` without a person having named the job, and makes a deliberate second run impossible. |
| The sheet's bytes and the row's number | Fixing one cell, or saving the file from another program, reruns every row. |
| The sheet's path and the row's content | Renaming the file reruns every row, and a pipe has no path. |
| The row's content alone | Two unrelated sheets that share a control row get one job between them. |
| A series, found by the sheet's path or else by its rows; the row's content; its count among identical rows | Editing and moving a sheet at once would start a new series, so one that shares most rows with an earlier sheet is stopped until the user chooses. |

Releases up to 0.4.0 used the last one. It guessed which earlier sheet was meant from paths, shares of common rows and
samples of the input files, and each wrong guess got another rule, until it had 623 lines and a dozen kinds of file. A
second plate of one template still got the first one's control, and a plate that was copied got the jobs from before its `--again`.

## Rows by content

Now a row is its content alone, and the home records each run as a list of rows. What was wrong with that option above is
met by asking: a sheet goes on unasked only if no row has run, or if it has every row of the one run that last had them.
The price is a question after each corrected or removed row and for each shared control, and one more reading of the
inputs. Six regression scripts that took the old guesses for granted in their set-up had to change.

After `--resume`, a row may have several jobs:

| It gets | What goes wrong |
|---|---|
| The latest | Collecting Monday's plate after Tuesday's gives it Tuesday's control. |
| The one in the run that shares most rows | After half a plate is redone with `--again`, the whole plate gives the jobs from before. |
| **That one, unless an `--again` of a subset or superset of that run has replaced it** | An `--again` that also corrects a row replaces nothing, so undoing the correction gives the first run's jobs. |

The first two are mutants of the simulator. A row keeps several names, since a lab can edit a task between two commands:
as written, which an unchanged sheet must match, and with that day's defaults filled in.

The old files cannot say which inputs a row had, so keeping them meant keeping the guesses. Instead, the first `batch`
works out runs from the home's requests, which hold each job's values and the digest of its inputs. Requests that were made
together may be only part of a sheet, so such a run is continued unasked only by a sheet whose text the old files know.
The code did not shrink as hoped: the rule takes about 300 lines, and its files and the upgrade as many again.

## Earlier findings

Two mistakes were found by tests on real processes and by feeding the reader a sheet saved in about 170 different ways:

- The row's content held the *path* of an input file, so a rerun after the file had changed returned the old result. The
  client now mixes in the hash of the packed inputs.
- Numbers were passed on as typed. A spreadsheet that saves `0.50` as `0.5` would have made the row new work, or a conflict
  if it had a key. Each int, float and bool now gets one spelling.

A column that is no parameter is an error, although sheets often have one for remarks. Ignoring it would let a mistyped
heading fall back on a parameter's default, and 384 runs with the wrong cycle count cannot be taken back.
