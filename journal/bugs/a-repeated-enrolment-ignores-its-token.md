# A repeated enrolment ignored its token

- **Found by.** A model that tested the operator's tools.
- **How it showed.** After a first try with an expired token, `--token NEW` changed nothing.
- **Cause.** The token was used only in a folder that the command was making.
- **Fix.** If an earlier try made the folder and it has never served, a given token or a new ticket's is tried, and saved once it has
  worked.
- **Tests.** `operator/a-repeated-enrolment-ignores-its-token.py`.
- **Cost.** None.
