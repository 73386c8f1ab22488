# A missing key that R saved became the key `NA`

**Found by** a model that tested the clients. 0.3.0 has it.

**How it showed.** R writes an empty cell as `NA`. A reagent without its barcode ran under that key, and again once the barcode
was filled in. Each week's control without a key got the first week's job.

**Cause.** Only spreadsheets' errors, such as `#N/A`, counted as doubtful cells.

**Fix.** A key that comes only from such cells is refused, unless it is spent already. Reading it as empty would be a guess.
Refusing any such cell in a key's pattern was dropped, since `NA` is also a segment of influenza. A parameter's `NA` stays text.
A reagent's key that ends in such a word [is now refused too](a-key-with-an-exponent-inside-ran-again.md), so `flu-NA` has to become `NA-flu`.

**Test.** `testing/regressions/client/missing-key-saved-by-r-becomes-the-key-na.py`. The finder's second case demanded that
`NA` be read as empty, and was replaced by one for patterns and one for a spent key.
