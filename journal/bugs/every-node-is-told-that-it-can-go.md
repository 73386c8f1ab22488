# Every node was told that it could go

A draining node asked only whether it held a worker's data, and whether the others had the rosters. If no worker's journal was
on the relay, `relay drain --wait` therefore succeeded on every node. No node now gives the all-clear while all are draining.

The script is `testing/regressions/relay/every-node-is-told-that-it-can-go.py`.
