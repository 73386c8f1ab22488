# A removed worker could not be rebuilt after `rotate-key`

**Found by** a model that tested the core of 0.6.0.

**How it showed.** A worker was retired and removed, and the sole administrator changed her key. A later census waited for that worker's spent keys,
and nobody could recover it any more.

**Cause.** Before a change of key, a home saved the sealed keys of the present workers only. A removed one never runs to seal them to the new key.

**Fix.** It saves those of removed workers too. If the lab's own mirrors of such a worker are silent, the command says so and goes on, since they
may have gone with it, and a stolen key must still be replaced.

**Test.** `fleet/a-removed-worker-cannot-be-rebuilt-after-rotate-key`.
