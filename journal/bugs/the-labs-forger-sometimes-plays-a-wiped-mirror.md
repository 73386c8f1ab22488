# The lab's forger sometimes played a wiped mirror

**How it showed.** `mirrors_that_forge_and_replay_replies_interrupt_no_job` failed once on six cores: 30 jobs had no outcome after two minutes.

**Cause.** A model traced it. A forger that had yet to be sent an entry answered with an empty log. If two did so and claimed no rival, the worker took most of its
mirrors for lost, and held its keyed jobs for its owner, as it must. This case has no owner.

**Fix.** The fault was the test's. A forger now answers only once it has an entry to lie about. The cases `mirrors-lie` and `only-relay-wiped` play mirrors that have lost entries.
In twenty runs of each, the old case never failed, so the cause is from its log and the code. It forged 106 to 146 replies, and the new one 70 to 103.

**Not chosen.** With an owner who resumes, the case would no longer show that forged replies need nobody, and a cancel during the gap would interrupt a job.
