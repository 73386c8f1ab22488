# Giving up an instrument by the guide strands its queued reagents, and no command mentions them

**Open.** A model found it on the real programs. Its script has the same name, and the fix below is only proposed.

**Kind:** hang

**Needs:** plain use

**Promise:** CORE-3 and OPS-23: every accepted job ends, and the guides work as printed.

**Shows:** One reagent runs and another is queued. "Give up a machine or its disk" is followed. `worker retire` waits for the first, starts no more, and says "the worker's folder can go". `fleet remove` exits with 0. The queued job stays `accepted` for good, with "started: maybe". Its cancel is never answered, and says "do not run this work elsewhere". On the other instrument its key is a `conflict`. `fleet free` can release the key, but only rebuilding the removed worker ends the job. Every run failed. The known find about a pool's host has another cause.

**Cause:** `retire` (worker/src/shell/stopping.rs) checks results and pools, but not the queue. The guide has no `worker drain`, and `fleet remove` does not look at the keys that a silent worker holds unstarted.

**Fix:** Have `retire` fail while jobs are queued, unless told that the worker will be rebuilt, and name `drain` and `cancel`. Have `fleet remove` name that worker's held keys.
