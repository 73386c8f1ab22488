# The mirrors said "it never will" while the fleet's key stayed claimed

- **Found by.** A model that tested the core.
- **How it showed.** A queued reagent was cancelled while the claims had no quorum, and its worker was switched off. `status` said
  that it never will start, and the next worker gave `conflict`.
- **Cause.** The worker withholds such an outcome until the claim is free, but deposited it on the mirrors at once.
- **Fix.** The deposit waits too.
- **Test.** `testing/regressions/core/mirrors-say-never-will-while-the-key-stays-claimed.py`. It has no mutant.
