# A coordinator moves to its own host

- **Found by.** Renaming the coordinator's host, by removing it and enrolling it again.
- **How it showed.** After `fleet coordinator NEW-NAME`, every reagent waited for the host to fetch the keys from itself.
- **Cause.** A move to the present host was recognised by its entry in the roster, and the worker now had two.
- **Fix.** It is recognised by the address, and changes nothing. The coordinator is still shown under its former name.
- **Tests.** `fleet/coordinator-moves-to-its-own-host.py`.
