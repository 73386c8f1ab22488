# Expired requests seemed to run after a worker's clock took back a jump

**Found by** a model that checked its record of requests under load. **It was not reproduced against true time.**

**How it showed.** [25 requests ran](../test-runs.md#expired-requests-ran-after-a-clock-took-back-a-jump) whose deadlines the worker's time had passed.

**Likely cause.** That check went by worker time, which keeps every jump ahead. A jump is forgiven only for a deadline before where it landed. Such a request
was dated before the jump, since every later card shows that time or more. And only as much is forgiven as the mirrors never saw pass.

**What was tried.** The story `no_steps_of_a_workers_clock_start_a_request_after_its_true_lifetime` holds back 96 requests through steps of 2 minutes to 30 days, both ways.
None ran after its true lifetime. 26 ran in time although the worker's clock had jumped past their deadlines, and that check would have counted them.
The 25 themselves were not traced, since that client was not kept. Such a jump [no longer enters worker time](../worker-time.md).
