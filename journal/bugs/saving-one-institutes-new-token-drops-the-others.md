# Saving one institute's new token dropped another's

**Found by** a model that tested the operator's tools.

**How it showed.** A guest was later shut out of her own lab.

**Cause.** `init --token` overwrote the first token, whoever's it was.

**Fix.** That token stays among the home's others.

**Cost.** `init --token` no longer takes a token out of use. The outside check's scene with a wrong token now removes the former
one itself, which another model read and found as strict.

**Test.** `testing/regressions/operator/saving-one-institutes-new-token-drops-the-others.py`.
