# Fetches of parts got in each other's way

**How it showed.** A `fetch` said that a file had other content, although a `fetch --only` had just saved the same bytes there. A `fetch --only` that
failed or was abandoned left a hidden folder, which no later command removed.

**Cause.** Downloads of one result took turns by locking their partial folder, so a name that appeared meanwhile had to be a stranger's. Each
selection has a folder of its own, whose name did not tell its result.

**Fix.** A name that has appeared is compared with the verified file. A refusal removes the partial files. A part's folder is named after its
result, and goes when the whole is saved. One lock for all parts was rejected, since a small report would wait hours for the rest.

**Tests.** `testing/regressions/results/fetches-of-parts-get-in-each-others-way.py`.
