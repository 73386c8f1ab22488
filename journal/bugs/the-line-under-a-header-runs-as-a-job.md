# The dashes under a Markdown table's header run as a job

**Found by** a model that tested sheets, as a lead. Another wrote the script.

**How it showed.** A keyless task ran with the value `:---`. A row with a key was already refused, since such a key counts as missing.

**Cause.** Nothing told that row from a job.

**Fix.** A row of nothing but `-`, `=`, `:` and `+`, directly under the header, stops the sheet with advice.

**Cost.** Such a table needs a `#` before that row.

**Test.** `testing/regressions/client/the-line-under-a-header-runs-as-a-job.py`. It follows the advice.
