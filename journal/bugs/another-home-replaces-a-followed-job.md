# Another home replaces the job that `--replace` followed

**How it shows.** The command follows an open job, which fails. The same command from another home runs the analysis again.

**Cause.** Only the first home remembers that it followed the job.

**Tests.** `client/another-home-replaces-a-followed-job`.

**Fix.** The worker records that the job was followed, and then replaces it only by its ID. The spent key keeps that mark once the job is dropped.
