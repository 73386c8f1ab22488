# A laptop's unsent rows ran again after the desktop's jobs had arrived

**Found by** a model that tested the clients.

**How it showed.** The desktop ran a sheet without keys, and the laptop tried it with no relay. After a synchronisation,
a repeat said that it resumed, and ran the rows for which the laptop had made no request.

**Cause.** Each machine had given the rows intents of its own, and the later run's were taken, whether or not they had jobs.

**Fix.** Where a row has several intents and no `--again` explains that, the outbox says how far each has come. If the
chosen one is behind, `batch` asks, and `--resume` takes the other. Asking alone would not do, since `--resume` also took
the later run's. A request that the laptop did make stays pending, and `resume` would send it.

**Cost.** `batch` reads the records of runs twice. A run's record has one more optional field.

**Test.** `testing/regressions/client/a-laptops-unsent-rows-run-again-after-the-desktops-jobs-have-arrived.py`. The story is
`machines_that_synchronise_a_home_keep_each_others_runs`.
