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

**Open.** `1-2` still runs after `01-02`, since a lookalike is padded in one number at a time.
`testing/regressions/client/key-that-lost-zeros-in-two-numbers-runs-twice.py` is expected to fail. An index of each spent
key without its zeros would find it.
