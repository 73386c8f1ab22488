# A silent worker lets a freed key name its former job

**Open.** Found by a model that reviewed an earlier fix.

**How it showed.** A key was freed, and run again from another machine. While the worker was frozen, a step took the former
job's file, although the mirrors knew the new job.

**Cause.** By the code, `ask_briefly_for_key` asks nobody once the worker counts as silent, which is just when the
mirrors would be searched. The home's own job then answers.

**Towards a fix.** Nothing was built. Waiting in `resolve_afresh` would cost a sheet the full patience for each key that no deposit
names. It should wait only for the end of one search.

**Test.** `testing/regressions/client/a-silent-worker-lets-a-freed-key-name-its-former-job.py`.
