# A key that was misread ran its reagent twice

**Found by** models that tested the client and the Python package.

**How it showed.** A sheet took `1e+05` for a new key, and kept the quotes of ` "FC8812"` after a space. Python sent a
member of a text enum as `FlowCell.FIRST`.

**Cause.** The check for rounded numbers knew only `E+`. Padding was trimmed after the quotes had been parsed. Python
called `str()` on a subclass.

**Fix.** All three are refused. Reading them rightly was rejected: whoever had run under the wrong spelling would run
again on resuming.

**Cost.** Such keys must be typed afresh.

**Tests.** `testing/regressions/client/key-in-lower-case-exponent-runs-twice.py`,
`testing/regressions/client/quoted-key-after-a-space-runs-twice.py`,
`testing/regressions/connectors/enum-key-runs-a-reagent-twice.py`, and `a_doubtful_row_is_never_read_in_some_other_way`
in `crates/sheet`.
