# `resume` did not send a left request that its mirror had lost

**Found by** a model that tested the command line.

**How it showed.** It said that nothing waited, and exited with 0.

**Cause.** It trusted the home's note that the request had been left.

**Fix.** It waits for a receipt or the mirrors' fresh word, for left cancels too. `status` stops saying that nothing more is
needed once the worker says that it lacks the request.

**Test.** `testing/regressions/client/resume-does-not-send-a-left-request-that-was-lost.py`.
