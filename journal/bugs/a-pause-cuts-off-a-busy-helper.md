# A pause of the machine cut off a busy helper

- **Found by.** A model that reviewed or tested the runner.
- **How it showed.** After everything stood still for 65 s, a compressor was stopped as idle, and a helper as past its `linger`.
- **Cause.** The shim counted time in which nothing could run.
- **Fix.** [The verdict](../verdicts-by-rule.md) knows no idleness, and counts at most a second of `linger` between two looks.
- **Tests,** in `testing/regressions/runner/`: `a-pause-cuts-off-a-busy-helper.py`.
