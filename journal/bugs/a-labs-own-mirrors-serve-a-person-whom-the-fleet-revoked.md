# A lab's own mirrors served a person whom the fleet had revoked

**Found by** a model that tested the operator's tools.

**How it showed.** With the worker off, she fetched her results 35 s after `fleet revoke`.

**Cause.** A lab's mirror holds no bulletins.

**Fix.** A read's question names the reader, and each word has the last revocation of them that its mirror knows. A lab's mirror
waits for the words of most of the relay's.

**Test.** `testing/regressions/operator/a-labs-own-mirrors-serve-a-person-whom-the-fleet-revoked.py`.

**Cost.** It serves a fleet's people only while most of the relay's nodes answer.
