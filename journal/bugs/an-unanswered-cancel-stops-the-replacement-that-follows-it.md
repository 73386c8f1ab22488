# An unanswered cancel stopped the replacement that followed it

**Found by** a model that tested [the new cancels by key](../cancels-by-key.md), on real processes. No release had it.

**How it showed.** A cancel got no answer, and its job then failed by itself. The user's next `--retry-failed` made a job that at once ended "cancelled by its user".

**Cause.** The cancel stayed in the home, and reached the worker after the replacement. It stops whichever job has its key.

**Fix.** A replacement waits until the home's cancels of its key are answered, and says so.

**Cost.** A replacement cannot be left for a worker that is off while such a cancel is open.

**Test.** The script of this name.
