# A full node served a person whom the fleet had revoked

**Found by** a model that tested access.

**How it showed.** One node had no room for the bulletin, and went on serving her.

**Cause.** A mirror checked the policy with a majority, but revocations only in its own store.

**Fix.** A read's question names the reader, and each word has the last revocation of them that its mirror knows. Searches,
downloads and backups share that check.

**Test.** `testing/regressions/access/a-full-node-serves-a-person-whom-the-fleet-revoked.py`.

**Cost.** Each mirror that is asked reads its bulletins.
