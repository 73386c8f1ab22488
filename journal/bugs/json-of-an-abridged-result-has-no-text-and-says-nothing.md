# The JSON of an abridged result had no text, and did not say so

**Found by** a model that tested the command line.

**How it showed.** A month after a result was saved, its line had `stdout: null` with `listed: true`, although the worker had the
text.

**Cause.** A job counted as listed without its text, and a wait never asked the worker for that.

**Fix.** A wait asks, and `listed` is false while the text is missing.

**Test.** `testing/regressions/client/json-of-an-abridged-result-has-no-text-and-says-nothing.py`.
