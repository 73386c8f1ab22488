# `worker stop --wait` after `rotate-key` left results out of reach

- **Found by.** A model that tested the operator's tools. Release 0.3.0 has it too.
- **How it showed.** Of 4,000 results on a line of 4 Mbit/s, half could not be collected until the worker ran again.
- **Cause.** The old deposits are withdrawn at once, and the new ones got only the 5 s of the last commit.
- **Fix.** The stop waits for them, and each counts as progress.
- **Test.** `testing/regressions/operator/stop-wait-after-rotate-key-strands-a-large-backlog.py`.
