# A step waits for its source's member after `rotate-key`

**How it shows.** A user changes keys while a member is off. A step that needs a large result of that member says that it waits for the job to end.

**Cause.** The pass in the pool's outcome names the user's old identity, and only the member can sign another.

**Tests.** `pool/a-step-waits-for-its-sources-member-after-rotate-key`, an expected failure.

**Open.** The step could try the old pass, which should hold until the member has heard of the change.
