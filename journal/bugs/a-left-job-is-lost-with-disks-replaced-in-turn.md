# A left job was lost with disks that were replaced in turn

**Found by** a model that tested connectors; the manual had it as a limit.

**How it showed.** The host replaced three disks by the guide while the worker was off, and a confirmed left job never
ran.

**Cause.** The go-ahead for the next disk ignored left requests and cancels.

**Fix.** Each mirror tells its peers which disks its items depend on. No node gives the go-ahead while one of those is
gone, or if a worker needs all of them. Copying the items was rejected: a worker that finds most of its mirrors gone
begins a new epoch, in which no left request runs.

That made a second replacement wait for the worker. [Handovers](../mirrors-act-alone.md) now carry the items with the
journal, so the census alone decides, and this list is gone. Two disks that fail together can still lose the job.

**Tests.** `a_left_job_outlasts_disks_that_are_replaced_whenever_a_node_allows_it`, and
`testing/regressions/connectors/left-job-is-lost-with-disks-replaced-in-turn.py`.
