# A cancel by key that a gap had swallowed was later refused

**Found by** the simulator's seed 81003254, which a model traced.

**How it showed.** A cancel by key was accepted, and its record was lost in a gap. Its left copy then came too late, and was refused as expired. "Refused" says that it never counted.

**Cause.** Only a request with a task was spared a refusal after a gap.

**Fix.** A cancel by key is spared too, and ends as unknown. It costs nothing.

**Test.** That seed, at the commit where it failed.
