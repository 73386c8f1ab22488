# A removed administrator can block the others' bulletins

**Open.** **Found by** reading. `fleet/removed-administrator-blocks-bulletins.py` shows it.

**How it shows.** No mirror has heard of an administrator's removal, as after the loss of them all. They then take her bulletin, which can make
them refuse the other administrators'. Those administrators' commands then fail.

**Cause.** A mirror learns who is in office only from bulletins, and has no log by which to choose between two that remove each other's signers.

**Considered, and not built.** A mirror could keep both bulletins, but then any removed administrator could revoke readers, with no loss of a disk.
It could go by the coordinator's signature, but she can name a coordinator of her own.

**What to do.** After such a loss, have a present administrator run `fleet status` at once.
