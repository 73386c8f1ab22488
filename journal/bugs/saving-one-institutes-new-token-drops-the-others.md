# Saving one institute's new token dropped another's

**Found by** a model that tested the operator's tools.

**How it showed.** A guest was later shut out of her own lab.

**Cause.** `init --token` overwrote the first token, whoever's it was.

**Fix.** That token stays among the home's others.

**Test.** `testing/regressions/operator/saving-one-institutes-new-token-drops-the-others.py`.
