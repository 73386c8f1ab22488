# A service with a descriptor wrote into the next job's result

- **Found by.** It was a known gap, and a model that checked the promises reproduced it.
- **How it showed.** Alice's short job passed a descriptor of its folder to a service, which saved late. Her file was in
  Bob's signed result.
- **Cause.** An untouched workspace was renamed for the task's next job. A link's access time showed whether anybody had
  reached it by path, but nothing shows who has a descriptor.
- **Fix.** Every job has new folders. The reuse and the link are deleted.
- **Cost.** A trivial job takes more CPU: see [the figures](../a-workspace-for-each-job.md).
- **Tests.** `no_folder_serves_two_jobs` in `crates/runner/tests/processes`,
  `testing/regressions/promises/a-service-with-a-descriptor-writes-into-the-next-result.py`.
