# A coordinator that was moved to its own new name waited for good

- **Found by.** Two models that tested fleets, each by itself.
- **How it showed.** Its host was removed and enrolled again. After `fleet coordinator NEW-NAME`, it waited to fetch the keys from itself.
- **Cause.** The present host was recognised by its entry in the roster, and it now had two.
- **Fix.** It is recognised by its address, and the command changes nothing.
- **Tests.** `fleet/a-coordinator-that-is-moved-to-its-own-new-name-waits-for-good.py`, and `fleet/coordinator-moves-to-its-own-host.py`.
- **Cost.** The coordinator is still shown under its former name.
