# At an upgrade, a census passed over a worker whose ticket had been withdrawn

- **Found by.** [The model of appointments](../coordinator-model.md). A model then showed it on the real programs.
- **How it showed.** Under 0.4.0 a worker joined and ran a reagent. The relay hid its joining, and the administrator withdrew the ticket. After
  the upgrade, that key ran on another worker.
- **Cause.** A census took a withdrawn ticket for unused. That is true once a coordinator orders both events. Before the log, it was the relay's word.
- **Fix.** A log's first entry, and any other administrator's, makes every census wait for its withdrawn tickets. Where a later ticket has the same
  name, the wait is for `NAME/ticket`, so that giving it up spares the machine that joined.
- **Test.** `fleet/upgrade-misses-a-worker-whose-ticket-was-withdrawn.py`.
- **Cost.** A fleet that withdrew or replaced a ticket before it had a log needs `--without` for it in each census.
