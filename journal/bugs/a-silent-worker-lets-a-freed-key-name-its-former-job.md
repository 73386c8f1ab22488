# A silent worker lets a freed key name its former job

Found by a model that reviewed an earlier fix.

**How it showed.** A key was freed, and run again from another machine. While the worker was frozen, a step took the former
job's file, although the mirrors knew the new job.

**Cause.** By the code, `ask_briefly_for_key` asks nobody once the worker counts as silent, which is just when the
mirrors would be searched. The home's own job then answers.

**Fix.** If the home knows the key as spent and the worker is silent, the call waits for one search of the mirrors.
Waiting for an answer would have cost a sheet the full patience for each key that no deposit names.

**Cost.** Half a second for each such key and silent mirror. If no mirror has the later job, the former still answers.

**Test.** `testing/regressions/client/a-silent-worker-lets-a-freed-key-name-its-former-job.py`.
