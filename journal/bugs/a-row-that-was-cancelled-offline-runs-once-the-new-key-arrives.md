# A row that was cancelled offline ran once the new key had arrived

**Found by** a model that tested the clients.

**How it showed.** A laptop cancelled pending rows with no relay, and the desktop ran `rotate-key`. The laptop's repeat ran them.

**Cause.** Another identity's open request never stood for its key, and a cancelled one counted only once it was refused.

**Fix.** A cancelled request stands for its key and work from the moment of the cancel, under any identity. That ends when
the key is spent, or `--again` asks for that work.

**Cost.** None.

**Test.** `testing/regressions/client/a-row-that-was-cancelled-offline-runs-once-the-new-key-arrives.py`.
