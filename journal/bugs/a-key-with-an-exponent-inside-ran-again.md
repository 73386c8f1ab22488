# A key with an exponent or a missing value in it ran again

- **Found by.** A model that drove the program as an R script would.
- **How it showed.** R makes `r-1e+05` of `r-` and 100000, and `r-NA` of an empty cell. Each ran, and so did `r-100000`.
- **Cause.** Only a key that was wholly a number was checked for an exponent, and only a sheet's cells for missing values.
- **Fix.** A new reagent's key is refused if it has an exponent anywhere, or a missing value as its last word. A long number's
  [lookalikes](../lookalike-keys.md) include its exponents, so what an earlier release spent that way stays spent. No fold has changed.
- **Tests.** `core/a-key-with-an-exponent-inside-runs-again.py` and `fleet/a-fleet-is-upgraded-one-worker-at-a-time.py`.
- **Cost.** A true key such as `7E+12` or `lot-NA` needs renaming. Nothing can find the true key of a reagent that has run as `NA`.
