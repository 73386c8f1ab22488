# A cancelled row that had expired ran with its sheet

**Found by** a model that tested the command line.

**How it showed.** The worker returned after the requests' deadline. The advised repeat then ran the cancelled rows too.

**Cause.** A refusal spends no key, and the client made every refused request anew.

**Fix.** A cancelled request that is refused still stands for its key or row, until `--again`. The worker cannot sign `cancelled`
instead, since an expired message must spend no key.

**Test.** `testing/regressions/client/a-cancelled-row-that-expired-runs-with-its-sheet.py`. The story is
`a_cancelled_request_that_expired_is_not_made_anew`.
