# `relay forget` exits with 0, in silence, for a URL that no node has

**Open.** A model found it on the real programs. Its script has the same name, and the fix below is only proposed.

**Kind:** wrong answer

**Needs:** one ordinary fault

**Promise:** docs/recovery.md and OPS-23: `relay forget URL` gives up a node that is gone, and ends the waits for it.

**Shows:** A node of three is gone. On a node that knows the whole cluster, the host forgets it under another name of the same machine. The command prints nothing and exits with 0, just as when it works, and the node is still listed. So new and rebuilt workers go on waiting for it. By hand, the wrong scheme does the same, and so does the node's own URL. `--declare-dead` and `fleet remove` refuse an unknown name. Every run failed.

**Cause:** `Command::Forget` (relay/src/admin.rs) saves a rule with no mirror if the URL is unknown, which only a node on an empty folder needs.

**Fix:** Unless the folder is blank or the URL is forgotten already, fail and list the peers. Print which node was forgotten.
