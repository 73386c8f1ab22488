# Naming a coordinator ignored `--wait`

`fleet coordinator WORKER --wait 30s` failed at once if that worker was still starting, as it often is during an upgrade. The wait covered
only the coordinator's opening. It now covers the first question to the worker too.

`operator/refusal-of-an-earlier-releases-key-leads-to-a-second-run` met this by chance, and now starts that worker late on purpose.
