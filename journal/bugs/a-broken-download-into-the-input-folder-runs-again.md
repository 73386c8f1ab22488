# A broken download into the input folder ran the job again

**Found by** a model that tested the command line.

**How it showed.** `run data=. --out results` was killed during its download. Its repeat started the task a second time.

**Cause.** The partial download changed the input folder, so the repeat was other work.

**Fix.** An `--out` inside an input is refused before anything is sent. A separate `fetch` cannot know the inputs, so an input
that holds a partial download is refused too.

**Cost.** Such commands must save elsewhere.

**Test.** `testing/regressions/client/a-broken-download-into-the-input-folder-runs-again.py`. The refusal made the first script's
set-up impossible. This one follows the advice, and adds the separate `fetch`.
