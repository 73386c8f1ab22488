# Leads that nobody has traced

Each of these was seen once or only read, and has no script. Bugs and limits that a user can meet are in [known issues](../docs/known-issues.md), fixed bugs have pages in
[bugs](bugs), and tests that failed now and then have [their own page](steady-ci.md).

## Seen, and not explained

- `fleet cancel --wait 3s` took 21 and 22 s while one node was down and another had rebooted.
- Under load, a few `key_taken` and `ambiguous_job` errors came for keys with one kind of work, probably beside a pending cancel. Nothing was sent.
- Under `rsync --inplace`, two loads on 0.5.0 each ran one job twice, of 1,111 and 807. Seven traced loads did not. The load's own retries may be the cause, and it was not tried again once workers remembered rows.
- A keyless job whose `--out` failed under an earlier release ran again when it was repeated after the upgrade. The earlier `jobs` seems to have marked it as seen.
- After a relay had hung for 1.2 s under a sweep, a colleague's instant job took 0.6 to 1.0 s at 5de1d134, and 0.1 to 0.2 s on 0.5.0. The spacing of late commits is a suspect.
- Two small disks stayed at 1% while a large one reached 89%.
- Blobs starved a mirror's thread in 4 of 17 floods.
- One of 36 load generators hung on 0.4.0 after its jobs had ended.
- `a_lost_receipt_is_not_a_failure_and_a_fresh_home_finds_the_job` failed once in CI, whose log was lost. It then passed 944 runs.

## Only read

- A start writes a stray blob back without comparing it, and a log of 0.5.0 with over 2³⁰ entries would not open. [A review](review-of-the-twenty-fixes-1.md#doubts-that-were-not-tried) has both.
- Mirrors can hand a journal to one that its owner has declared dead.
- ddc48bfc's `worker recover` wins a term on an upgraded journal before it fails as too old, which may fence a live worker.
- Files that 0.5.0 dated ahead in an outbox keep their dates. They may win over sound ones under `rsync -u`, or mislead a backup that goes by the newest date.
- After a grave gap, a pool no longer reviews its earlier children, so members keep their large results.
- A member may end a keyed child just before it finds a gap that is not grave. If the pool first asks after the owner's word, the job moves.
- A left `--queued` cancel that is parked for a coordinator loses its reach. That seems harmless, since it is parked only while no job here has its key, and is tried again before any such job starts.
- A crash between the two renames of the spool's `set_aside` can lose a claimed segment, which a repeat mends.
- `--replace` is not refused under a coordinator of 0.5.0, which records no replacement.

## Not checked

- The fleet's tests became [weaker](review-of-changed-tests.md) in the redesign, and only some of that has been made good.
- The flood's full outage, a real NFS server and macOS are untried since the redesign.
- Simulated trees of inputs have no manifest, so no seed runs one on a pool's member. Simulated outputs never report a failed write.
- The model of handovers has no liars, trims or quotas.
