# A key that had lost its zeros ran its reagent twice

**Found by** the developers, who had left it as a caveat.

**How it showed.** `007123` came back from a spreadsheet as `7123`, and ran again. So did `40.000` after `40000`, and
`4.0117E+04` on the command line.

**Cause.** They were different keys.

**Fix.** A `require_key` task refuses [lookalikes](../lookalike-keys.md) of a spent key, and numbers that could stand
for several. An older test that accepted both `1.10` and `1.1` now has `1.01`.

**Tests.** `testing/regressions/client/key-without-its-leading-zeros-runs-twice.py`,
`a_key_that_has_lost_its_zeros_runs_on_no_other_worker`, and the story
`a_key_that_a_spreadsheet_has_changed_spends_no_second_reagent`, with two mutants.

**A second round.** `1-2` still ran after `01-02`, since a lookalike was padded in one number at a time. A model that tested
the clients added `12.25` after `12.250`, whose form has thousands, `7.1` after `07.10`, `8,1` after `8,10`, and `7123` on a
second worker. Now 8 zeros are shared out among the last three numbers, on both sides, of the key as typed as well as of its
form. A home's guard against a second worker looks under the same lookalikes. An index of keys without their zeros was not
chosen: it would miss every key that a release has spent, and fleets would need a second claim for each key.

The scripts in `testing/regressions/client/` are `key-that-lost-zeros-in-two-numbers-runs-twice.py`,
`key-that-lost-a-fractions-zeros-runs-twice.py` and `key-without-its-zeros-runs-on-a-second-worker.py`.
