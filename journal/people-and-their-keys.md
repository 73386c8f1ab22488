# People and their keys

Models that tested access found some twenty ways in which it outlasted a revocation, or passed to another person. Most took a key or a
name for the person. These are the choices behind the fixes. The rejected options were argued, and not built.

## A key that another person has had

| Option | Verdict |
|---|---|
| Let it join, under a new name on each worker | Not enough. The home keeps the leaver's outcomes, and the mirrors' deposits are sealed to its key. It remains as the workers' defence under an older coordinator. |
| Refuse it at the coordinator | Chosen. Only the orderer checks this, so older parties read the same log. |

## A bulletin that a party's log cannot reach

| Option | Verdict |
|---|---|
| Mirrors keep the union of all revocations | A left replacement that is later dropped would shut its person out for good. |
| The worker starts nothing | One lagging worker would stop for as long as the coordinator is off, on the word of anybody whom it takes for an administrator. |
| End everybody whom the bulletin lists in clear | The list does not tell a replacement from a revocation, so it would cancel jobs that should be suspended. |
| Leave the bulletin, obey its signed revocations and orders, hold the listed people's jobs, and ask any worker for the gap | Chosen. |

## How a mirror learns of a revocation

A mirror of an earlier release serves nobody by rules that have a field which it does not know. So the policy could gain none.

| Problem | Rejected | Chosen |
|---|---|---|
| The administrator has not heard of a new key | A tag of the entry, in the policy and the bulletin. It needs a new rule, and doubles the list. | The entry's first key, which bulletins list already, as one more audience of the reader. |
| Versions of two branches | Counting censuses in the high bits. An older administrator's revocations would then all seem old. | The greatest version for each revocation after a census. |
| The mirror lacks the bulletin | A new kind of claim, which an older mirror could not answer. An objection, which would wrongly refuse a reader whom a newer policy has let in again. | An optional reader in the question, and the revocation's version in the word. |
