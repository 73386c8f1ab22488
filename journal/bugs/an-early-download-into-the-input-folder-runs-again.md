# An early download into the input folder ran the job again

**Found by** a model that tried the merge of early delivery. No release had it.

**How it showed.** A `fetch` into the job's input folder was killed while the task still ran. A repeat of the job, which had no key, started it a second time.

**Cause.** An input that holds [an unfinished download](a-broken-download-into-the-input-folder-runs-again.md) is refused. That check knew one hidden folder's name, and early segments have another.

**Fix.** One list has both names, and each folder's maker takes its name from there.

**Test.** `testing/regressions/client/an-early-download-into-the-input-folder-runs-again.py`.
