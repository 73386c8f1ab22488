# A home answers for a key that was freed

**Found by** a model that tested the operator's tools, and the one that fixed the look-up of keys.

**How it shows.** After `forget-keys`, a plain repeat from the first home exited with 0 and the old job. Offline, `fetch
WORKER/KEY` did too, although the key had run again from a laptop.

**Cause.** A home answers a repeat from its outbox, and a key too if nobody else does.

**Fix.** With no relay, `wait` and `fetch` no longer take a key for an ended job. They ask until their time is over, and
the error names the job's ID, which still works offline. `status`, `logs` and `proof` give what is saved, as before.

**Cost.** Collecting by key needs a relay. Two tests that did so offline now use the ID.

**Not changed.** The plain repeat is [kept on purpose](a-freed-key-still-gives-the-old-job.md), and says how to run the job. Running it
unasked would rerun every resumed sheet after a lab has forgotten keys for room, and drop the last guard once a ledger is lost.
`operator/forgotten-key-still-gives-the-old-job.py` demands that nothing runs. A script that demanded the opposite was
retired, after a model that did not write the code had compared the two, and the reference now says which repeats run.

**Tests,** in `testing/regressions/`: `client/freed-key-gives-the-old-job-offline.py`, and
`operator/forgotten-key-still-gives-the-old-job.py`.
