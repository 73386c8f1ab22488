# Cloned nodes were one mirror with several histories

**Found by** a model that tested field conditions.

**How it showed.** Three nodes were made from an image in which the relay had run once. Each restart of a node swapped
in another store under the one address, and after a recovery a key ran again.

**Cause.** Nothing compared the mirrors' keys of live nodes. The list had the mirror three times, and workers dropped
the repeats without a word.

**Fix.** A node that hears an earlier-started one claim its own mirror's key stops, and leaves `mirror/twin`, which
keeps it down. It deletes nothing, since it cannot know which folder is the copy. The list names each mirror once.

**Not covered.** The clone answers for up to a tenth of a second after it has met the original. Clones of a lab's own
mirror, which are parties and not nodes, are not noticed.

**Cost.** The host must empty a clone's `mirror/`. A node's greeting has a new field.

**Tests.** `of_two_nodes_with_one_mirror…` and `a_clone_of_a_running_node_stops…` in `crates/relay/tests`;
`testing/regressions/field/nodes-from-one-image-are-one-mirror.py`.
