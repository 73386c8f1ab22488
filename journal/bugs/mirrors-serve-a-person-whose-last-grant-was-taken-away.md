# After `fleet disallow` or `fleet group --remove` has taken a person's last grant, the mirrors of a worker that is off go on serving them

**Open.** Found by a model that tested the real programs. `testing/regressions/known/mirrors-serve-a-person-whose-last-grant-was-taken-away.py` shows it.

**What a user does.** Bob's only access is through the group `students`. While the worker is off, the administrator takes him out of it, or disallows the group.

**What they see.** The command exits with 0, and names the worker as yet to confirm. 35 s later Bob still downloads an uncollected result of his own from the mirrors.
With the worker on he cannot, nor after `fleet revoke` with it off (once). The specification has mirrors act only on revocations, so this may be meant,
but the administrator's guide does not say that the commands differ.

**How often.** 3 of 3 for both commands. With the worker on (the control), 2 of 2 hold.

**The cause.** A bulletin's clear part lists only revoked addresses (docs/spec/fleet.md, "Bulletins"). For everybody else, a mirror goes by the worker's last policy.

**A lead for the fix.** List a person there once they have no grant left. Or have both commands say that reading goes on until the worker has run, and advise `fleet revoke`.
