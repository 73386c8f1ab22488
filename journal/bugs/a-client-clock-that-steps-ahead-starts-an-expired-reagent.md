# A client's clock stepped ahead, and an expired reagent started

**Found by** a model that read the rules about clocks.

**How it showed.** A laptop's clock stepped an hour ahead while its worker was off. A reagent that it left with `--ttl 5s` started 15 s later.

**Cause.** A deadline is the saved card's time, plus the card's age by the client's clock. The time since boot shows a step, but only 5 minutes of it
were taken off, since a virtual machine that was paused looks the same.

**Fix.** The whole step is taken off, except for what most of the worker's mirrors have seen pass since the card. Their answer to *locate* now has their
clocks. Across a reboot, and on systems that do not tell their time since boot, the card is at most 5 minutes older than the mirrors say.

**What was weighed.** Going by the mirrors alone would let the relay stretch any deadline. As it is, they can only choose between the two ages that
the client's own clocks allow. Mirrors that are slow can make a request expire early, which spends no key.

**What failed.** At first the step was also taken off when no mirror had been heard. So a machine that woke from a pause with no link made
requests that had expired already, and its warning that a result will soon be dropped was late by the step. Leaving the step in would start expired jobs again. So the client now waits for the worker or the mirrors, and makes no request if neither
answers. Warnings go by the later of the two times. The mirrors are asked again after each step, and are ignored if their clocks are behind the card.

The missing link was a wrong guess for the 9 fresh jobs that `sealrun-lab replay --days 24 --jobs 20` refused as expired. They had a fresh card, but the
outbox then read an older one over it, before they were signed. A saved card now never replaces a later one that the process has heard itself.

**Cost.** One round trip when the worker is off and the card's age is in doubt. After a step or a pause of over 5 minutes, a machine that reaches
neither the worker nor most of its mirrors cannot save a new request for it (`unreachable`).

If no mirror can be reached, a step across a reboot is [seen only later](a-clock-that-jumps-across-a-reboot-stretches-a-deadline.md).

**Test.** `testing/regressions/client/a-client-clock-that-steps-ahead-starts-an-expired-reagent.py`, and the story
`a_step_of_a_clients_clock_stretches_no_left_request`. The simulator has no time since boot, so `crates/client/tests/core/clocks.rs` covers that.
