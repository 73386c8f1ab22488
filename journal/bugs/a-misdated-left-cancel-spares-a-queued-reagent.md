# A left cancel that an old card has misdated spares a queued reagent

**Found by** a model that tested the core and its clocks.

**How it showed.** After a wrong clock at the worker or the laptop, a fresh cancel got "too old for that job", and the reagent ran.

**Cause.** The cancel's deadline was taken for proof that it was made before the job.

**Fix.** At its first answer, a left cancel stops any unstarted job with its key, whatever its date.

**Cost.** A relay that withholds a left cancel can have it stop a later queued job, once.

**Test.** `testing/regressions/core/a-misdated-left-cancel-spares-a-queued-reagent.py`.
