# An upgrade revived a local grant that the fleet had revoked

- **Found by.** A model that reviewed the worker's fixes. It was never released.
- **How it showed.** 0.3.0 revoked a person and invited them again with fewer tasks, while a worker was off. It came
  back upgraded, and gave the new identity the old local grant.
- **Cause.** An entry without a count of revocations was taken for one that was only replaced.
- **Fix.** A replacement writes the count 0, and only that passes a local grant on.
- **Cost.** A replacement by 0.3.0 passes none on, as in that release.
- **Tests.** `no_local_grant_passes_on_from_an_entry_that_an_earlier_release_ended`.
