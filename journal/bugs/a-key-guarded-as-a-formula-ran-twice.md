# A key that an export guards as a formula ran twice

**Found by** a model that tested the clients. 0.3.0 has it.

**How it showed.** Exports write `="0040117"` so that a spreadsheet keeps the zeros. `batch` spent that text as the key, and
ran the reagent again once a spreadsheet had saved the bare value.

**Cause.** No rule knew the form.

**Fix.** A sheet refuses such a key, unless it is spent already.

**Test.** `testing/regressions/client/key-guarded-as-a-formula-runs-twice.py`.
