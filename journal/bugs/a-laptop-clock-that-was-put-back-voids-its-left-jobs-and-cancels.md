# A laptop whose clock was once fast leaves jobs that are born expired

**Found by** a model that tested the core and its clocks.

**How it showed.** `submit --leave` exited with 0 and a date a month on. The job was refused a second later.

**Cause.** A card from the future counted as fresh.

**Fix.** A request whose deadline is over 26 hours beyond the longest lifetime is not left, and the error says why. Cancels [no longer go by their dates](a-misdated-left-cancel-spares-a-queued-reagent.md).

**Cost.** That laptop can leave no job until it has reached the worker, or its clock nears the card's date. From then on the step cannot be seen, and still shortens its deadlines.

**Test.** `testing/regressions/core/a-laptop-clock-that-was-put-back-voids-its-left-jobs-and-cancels.py`.
