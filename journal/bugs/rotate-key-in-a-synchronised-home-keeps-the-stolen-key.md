# In a synchronised home, `rotate-key` kept the stolen key

- **Found by.** A model that tested the client.
- **How it showed.** `rsync -au` brought back the `identity.next` of a finished rotation. The next one kept the key, and a later
  one went back to it.
- **Cause.** Any such file passed for an unfinished rotation.
- **Fix.** One that holds the present key or a retired one is passed over, and replaced.
- **Cost.** None.
- **Tests.** `client/rotate-key-in-a-synchronised-home-keeps-the-stolen-key.py`.
