# Asking a home's other workers about a reagent's key

A model designed and wrote this. [The specification](../docs/spec/key-list.md) has the rules.

## The problem

Outside a fleet, only the home kept a reagent's key from a second worker. A second machine's home, or one restored from a backup, has no
record of the first run, and sent the key again. Each guard against a home that had gone back turned out to have another hole, since the
missing thing is a file that was never there.

The workers know. But a third of them are off at any time, and reagents must still run then, so their mirrors have to answer for them.

## What was weighed

| Question | Chosen | Not chosen, and why |
|---|---|---|
| How is a worker asked? | A new message with up to 200 keys. | *Find* answered in 20 ms in a trial. But it misses lookalikes and left requests, cannot say that a colleague's job never started, and saves each job that it finds in the home. |
| What do the mirrors keep? | One slip for each key, under a name that all the worker's reagent users can work out. | Deposits of receipts are for one user, so they miss a colleague's key. They also end with their job after 7 days, and "nothing found" is unsigned and comes from one mirror. |
| When is the slip written? | In the entry of each record of the key. | A later entry, as for deposits, leaves a moment in which a receipt is out and the mirrors call the key free. Sharing the entry also lets compaction carry it, with no state of its own. |
| When does the client ask? | Before it saves a request, and again before each copy leaves. | Asking only at first misses a restored home's pending request, one that was saved during an outage, and one that waited an hour for its worker. Asking only at the end would save a sheet that is then half refused. |
| What if nobody can say? | A new request is refused. A saved one waits. | Refusing a saved one would end every waiting `run` at the end of an outage, when workers return at different times. |
| Is a slip withdrawn when its job ends unstarted? | No. It goes at the next trim, and the worker's signed "it never will" overrides it in the client. | A withdrawal before the outcome's commit could be lost while the job survives, and one after it can be cut off by switching the worker off. The client needs the override either way. |

## What nearly went wrong

A mirror indexes one tag for each 256 bytes of a log, and drops any others in silence. That is harmless for deposits, where finding nothing proves
nothing. A dropped job's record of its key is shorter than that, so an idle worker's log could have lost keys from the index, and been taken to call
them free. Slips are therefore padded, and a mirror that has dropped a tag cannot say.

## Workers that showed no reagents

At first only workers whose saved tasks had reagents were asked, so a home [missed one that gained its first](bugs/a-home-misses-a-workers-first-reagent.md).

| Option | Outcome |
|---|---|
| Ask every worker about the keys, and wait for each | Not built. A worker without reagents keeps no list, so it would stop the others whenever it was off. |
| Give every worker a list, and every user its key | Not built. Any worker's gap or lost mirrors would stop reagents elsewhere, and users could probe keys of tasks that they may not run. |
| Ask for its tasks, or ask its mirrors whether it has a list | Built. It costs a round trip, or up to 2 s if neither answers. Only proof of a list makes the client wait. |

A user who may run none of a worker's reagents never gets its list key, and would have waited whenever it was off. So the card says that there is a list which
is not theirs.

## Cost

A home with one worker, or with one fleet, sends nothing more. Any other waits one round trip for each call or part of a sheet, or
up to 0.7 s more for a worker that has lost power unnoticed. Each reagent adds about 290 bytes to its entry, for as long as its key is kept.

The home's own guards against old copies stay. They also protect keys that name no reagent, and cancels, which no other worker knows of.
