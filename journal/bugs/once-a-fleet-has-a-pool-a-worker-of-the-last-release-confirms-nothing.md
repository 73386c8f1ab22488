# Once a fleet has a pool, a running worker of 0.5.0 never confirms a revocation or any other change

**Open.** A model found it on the real programs. Its script has the same name, and the fix below is only proposed.

**Kind:** wrong answer

**Needs:** plain use

**Promise:** OPS-17 and FLEET-16: the releases work together, and `--wait` names the workers that lack a change. docs/upgrading.md lists no such wait.

**Shows:** An instrument still runs 0.5.0, and the fleet gets a pool of other workers. `fleet revoke ada --wait 30s` then exits with 14, and says that this worker "reads the roster when it is next running". It is running, and already refuses ada. By hand: `fleet pause --wait` fails too, `fleet status` says `unconfirmed`, and commands take 10 to 20 s instead of 0.2 s. That lasts until the upgrade, so an administrator cannot tell a revocation that is in force from one that the relay hides. Every run failed.

**Cause:** A worker never confirms a fact that it cannot read (docs/spec/changes.md), and each change asks it to confirm the whole roster, with `Fact::Pool`. From reading, `allow --urgent` and `resume --after-gap` do the same.

**Fix:** Ask an old worker only about the facts that concern it. At least say that it needs an upgrade, and do not wait.
