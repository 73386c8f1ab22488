# Nodes that get TLS withhold absent workers' results

**Found by** a model that tested hosting.

**How it showed.** After all URLs had changed, no outcome was served and there was no all-clear.

**Cause.** Each node went on waiting for the old names.

**Fix.** A node drops a silent peer whose mirror answers under another URL, or is its own.

**Test.** `testing/regressions/hosting/nodes-that-get-tls-withhold-absent-workers-results.py`.
