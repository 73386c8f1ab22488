# A recovery on a former host revived a cancelled key

A census adds to whatever book its host still has, and to the claims of earlier releases. Either can count a key as
spent that has since been freed. No other worker could then run it, and neither `cancel` nor `fleet free` helped.

An upload now also lists the keys whose jobs ended unstarted. Dropping every claim that an upload lacks was rejected,
since the uploader's journal may have gone back.

The script is `testing/regressions/fleet/recovery-on-a-former-host-revives-a-cancelled-key.py`.
