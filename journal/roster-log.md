# The roster is a log that the coordinator orders

**Problem.** A fleet's roster [lay on the mirrors](fleet.md), and readers merged the copies that they found. Scripts showed that the relay could
hide a revocation, pass on a removed administrator's roster, and let an invitation be used twice. It could also hide a worker from a recovery,
and so [repeat a reagent](bugs/recovery-misses-another-administrators-worker.md). The whole roster had to fit in one message, which stopped
a fleet at about 600 people. [The specification](../docs/spec/fleet.md) has the result. The options below were reasoned about, not built.

## What an entry holds

| Option | Why, or why not |
|---|---|
| The command, such as "revoke Ada" | Two administrators would never conflict. But every release would have to work out the same facts from it, and could not pass over a command that it does not know. |
| The whole roster, signed by the coordinator | A stolen host could invent a grant. |
| **The facts that change, signed by their author** | Chosen. An edit must then follow the last one that its author saw, and the command repeats itself if another came first. Revocations and orders are exempt, since they are right wherever they land. |

Everybody keeps the whole log, so any worker can become the host and nothing needs a snapshot. A newcomer does not check the signatures that
the head on its ticket proves.

## When the coordinator is gone

| Option | Why, or why not |
|---|---|
| Collect the longest log before ordering anything, as a view change does | A census can take months, since workers stay off, and nobody could be revoked meanwhile. A worker that was waived can also come back with a longer log, so forks would remain. |
| Drop what the new branch lacks | That loses revocations, and the very workers that the census must wait for. |
| Let workers testify to revocations | One stolen worker could remove every administrator. |
| **Take the other branch's signed entries in as orphans** | Chosen. It also covers a host that lost its journal, and administrators who edit at once before there is a coordinator. At the upgrade, each administrator's old roster is simply a branch of its own. |

## While it is off

Refusing every change would have been least code. But a fleet's only worker is often its coordinator, and a stolen laptop cannot wait. So edits
and uses of tickets are left in the registers that were there already, without their votes. A change of key is not left, since its user must know
which key is theirs.

## What was wrong at first

| Mistake | How it showed | Fix |
|---|---|---|
| A recovery voided every unused ticket. | A script that recovers at the same host, and then uses one | Only a change of host, or an orphan, does. |
| Mirrors no longer read their peers before a write. | On reading the old tests: one that missed a removal would take the thief's bulletin, and refuse the true one for good. | That read is back, for bulletins only. |
| Any first entry that the fleet's key vouched for could begin a branch. | Likewise: every past administrator has that key. | Its author must be in office for the reader. |
| A recovery needed a host that had joined. | A fleet whose only worker was gone could never enrol another. | The decree can admit its own host. |
| An administrator could revoke herself. | A test of the command line | Her own key is spared only if another entry has it. |
| A left revocation named only the keys that its author knew. | A like failure of a left renewal, for somebody who had joined after the administrator's last command | The author asks the mirrors who has used each ticket. |
