# Disks that go back unseen

**Problem.** A snapshot of a volume keeps inodes and birth times, so [`origin`](restored-mirrors.md) missed it, and the
mirror voted on an old store. No file on a disk can show that the disk is current.

## The proof

| Option | Verdict |
|---|---|
| A mark at a clean shutdown | A snapshot of a stopped node has it too. |
| The boot and the mount's identity | systemd gives each start new mounts, and ZFS rolls back a mounted volume. |
| Doubt at every start | Safe, but a plain restart with one node down would stop fleets. |
| **A memo in the machine's memory** | Built: 24 bytes in `/dev/shm`, written before any reply or commit takes effect. |

A mirror's memo has its address, how far it has synced, and its present doubt, so that a full disk cannot erase that. A
worker's has the epoch, term and number of its last commit. After a reboot both are blank.

| A mirror finds | It is | Fleets and starts | A running worker | Reads while the worker is off |
|---|---|---|---|---|
| A new store, or its memo | current | count it | counts it | count it |
| No memo | unproven | need every node | counts it, but keyed jobs need every member once | need every member once |
| A later memo, another store's, or a copied folder | restored | need every node | needs every member once | need every member |

## What the model found

The searches have one rollback, and a copy of the worker beside the original.

| Rule | Result | States |
|---|---|---|
| A running leader counts a restored mirror | Starts twice | 1,078,237 |
| It first hears every member again, but a start keeps the votes that it has collected | Starts twice: the mirror forgets its vote, and the other comes later | 1,208,285 |
| A start with a bare majority also asks again whether its votes stand | Holds | 1,266,076 |

The recount costs a round trip at a start, unless the third vote comes first.

**A wrong first try.** The leader withheld *level* until it had heard every member. An existing test then failed, rightly:
a start that includes the unheard member is safe. So the leader names that member in the manifest, and the mirror is
levelled meanwhile. The simulator covers this step, and the model does not.

**A second.** The leader also waited after a mere reboot. Of 600 seeds, 2 then stalled, with one node off for weeks and
another losing power. That is an ordinary outage, so a running worker counts an unproven mirror.

## What is left, and whether it has a fix

- **Two copies of a worker, and a snapshot restored with a reboot or most mirrors lost.** The original sees an ordinary
  outage. So [only jobs with keys wait](bugs/two-copies-run-a-keyed-job-after-a-restore-and-a-reboot.md), and other work can run twice.
- **A worker and its only mirror, or all three, restored with a reboot.** Every party then sees a power cut. Without the
  worker's reboot, its memo shows the gap.
- **A snapshot with memory** takes the memo along. So does a disk that has run on another machine and comes back old,
  to one that has not rebooted since.
- **Every copy of a claim lost or restored.** Its worker claims the key again when it next connects, and the others
  wait for their owners.
- **A change of roster that one mirror took before it was restored** still counts towards that change's majority. Claims
  drop such an answer at each retry.

## A relay that lies about a claim

No fix exists while the relay's mirrors are the only witnesses, and a worker may start while another is off.

Take two runs. In the first, worker A is off and has never seen the key, so B must start it. In the second, A has run the
key and gone off, and the relay shows B exactly the messages of the first. It can: they were made without A's claim, and
nothing in them is signed later than A's last word before it. B cannot tell the runs apart, so it starts in both or in
neither. Signatures stop a relay from inventing a claim, but nothing proves that none was withheld.

So a fix must give up an assumption, and each is another product:

| Give up | How | Price |
|---|---|---|
| Workers may be off | Every other worker signs "not mine" for each key | One instrument that is off stops all reagents |
| The relay is the only witness | The lab runs the registers on its own mirrors | The lab runs servers that all its workers reach. The trust moves to them |
| Any worker may take any key | An administrator assigns keys to workers beforehand | Nobody can move a sample without one |

A lab can have the second today by hosting its own relay. Nobody has yet tried to refute this argument.
