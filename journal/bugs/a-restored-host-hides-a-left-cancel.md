# A restored host hid a left cancel

A model found it while it added left cancels to the search of [three hosts](../three-coordinators.md). It was never released.

A cancel lies on two hosts' mirrors, and one of them is restored. The other confirms entries, but goes off before it has handed the cancel over. The leader had
pinned the restored mirror again by then, so the next leader read two mirrors that counted, found nothing, and gave the job out.

A read of left cancels now needs the same pinned quorum as a commit, and a mirror is pinned again only once such a read is in the log.

The story is `a_restored_host_hides_no_left_cancel`. It has no script on the real programs, since the fault must fall between two datagrams.
