# An input folder that held the home sent its secret identity

**Found by** a model that tested the clients.

**How it showed.** The home lay in the project's folder. The task copied its input, and a reader of the job got the identity.

**Cause.** Nothing compared inputs with the home.

**Fix.** An input that holds the home, or links to a folder that does, is refused. Other homes and single files are not looked for.

**Test.** `testing/regressions/client/an-input-folder-that-holds-the-home-sends-its-secret-identity.py`.
