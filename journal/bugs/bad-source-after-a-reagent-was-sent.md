# `submit_many` said that nothing was sent after it had started a reagent

**Found by** a model that tested the connectors.

**How it showed.** One job of a batch of steps was refused. The call raised `bad_source` with no IDs, although another
job ran.

**Cause.** A later wave's error was passed on as it was.

**Fix.** It becomes `partly_sent`, with the IDs that were sent.

**Cost.** A new code and exception.

**Tests.** `testing/regressions/connectors/bad-source-after-a-reagent-was-sent.py`.
