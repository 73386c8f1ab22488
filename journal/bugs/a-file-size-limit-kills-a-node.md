# A limit on a file's size kills a node

**Found by** a model that ran nodes as hosts do. Release 0.4.0 has it.

**How it shows.** Under `ulimit -f`, a node or a lab's mirror dies by SIGXFSZ whenever a larger result arrives.

**Cause.** Workers raised that limit and clients survived it, but mirrors did neither.

**Fix.** They raise the soft limit. Past a hard one, the write fails and the process goes on.

**Test.** `testing/regressions/relay/a-file-size-limit-kills-a-node.py`.
