# Inputs near the limit of names were refused

**Found by** a model that reviewed the fixes to the client.

**How it showed.** A folder with just under 16 MiB of names, which 0.3.0 accepted, was refused.

**Cause.** The files' order in time adds 6 bytes a file to the listing.

**Fix.** The order is left out if it does not fit.

**Test.** `testing/regressions/client/inputs-near-the-limit-of-names-are-now-refused.py`.
