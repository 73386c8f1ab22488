# A cancelled asyncio `run` counted as seen

**Found by** a model that tested the clients.

**How it showed.** A timeout cancelled a keyless `run` after its job had ended. The repeat ran a second job.

**Cause.** The end was marked as seen in Rust, before Python had been given it.

**Fix.** `run` and `wait` mark it in Python, as `as_completed` does.

**Test.** `testing/regressions/client/cancelled-async-run-counts-as-seen.py`.
