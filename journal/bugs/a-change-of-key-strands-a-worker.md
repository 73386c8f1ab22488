# After its administrator's `rotate-key`, nobody could recover a worker that was off

**Found by** a model that tested fleets.

**How it showed.** `worker recover` found no keys for the new identity or the old one, so the worker's results were out
of reach.

**Cause.** Only a running worker seals its keys to a new identity, and the mirrors refuse the old one at once.

**Fix.** The command first saves each worker's sealed keys in the home, and changes nothing if the mirrors leave that in
doubt. It then deletes the copies that the mirrors hold for the new key. `worker recover` uses a saved copy if a fresh
roster still names the user as an administrator. Refusing to rotate while a worker is off was rejected: it would delay
the answer to a theft, and a worker could still die just after it answered.

**Cost.** Two more questions to the mirrors for each worker. Until an absent worker has run, its recovery needs that
home's whole folder, and whoever steals the folder has the worker's keys. A lab's own mirrors are asked only if the home
knows of them.

**Tests.** `an_administrator_who_changed_keys_recovers_a_worker_that_was_off`, and
`testing/regressions/fleet/rotate-key-makes-off-worker-unrecoverable.py`.
