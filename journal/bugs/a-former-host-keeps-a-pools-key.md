# A former host kept a pool's key

A model found it by reading. It was never released.

A machine that was no longer a host deleted the key that it had been given as a standby. It kept the same key in the pool's `identity` file, so its disk could still
speak for the pool. It now deletes both, once its copy has stopped.

That does nothing against a machine that is off or hostile. Only a new key would, and a pool's key is its address, which every request and permit names. So
[the limit](../../docs/spec/security.md#fleets) is stated, with its remedy, which is a new pool.

The script is `testing/regressions/hosts/a-former-host-keeps-a-pools-key.py`.
