# Two slow nodes left the third with everybody

**Found by** [the flood on separate machines](../the-flood-on-the-merged-code.md), while a trial rule made a first node leave sooner.

**How it showed.** One node sent its parties away, and the two others were then overloaded. Three seconds later one of those did the same. Results fell from 8,000 a
second to 3,000, and had not recovered when the run was stopped. No answer was wrong. That run does not show which rule judged the second node, but a test of the
shipped rule alone does the same.

**Cause.** A node is slow if most others complain of it, and a node that had left still complained.

**Fix.** A node that asks its parties to leave complains of nobody. Of three nodes, only one can then be slow.

**Test.** `a_second_slow_node_keeps_its_parties_so_that_the_last_is_not_left_with_all`.
