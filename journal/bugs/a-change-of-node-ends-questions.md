# A draining node or a slow name server made questions give up

**Found by** models that tested recorded histories and field conditions.

**How it showed.** `status` showed a finished job as `accepted`: one time in four while a node drained, and every time
when a look-up took 5 s.

**Cause.** Any end of a connection counted as an outage, and the 3 s for an answer began before there was a connection.

**Fix.** The core calls itself cut off only once a try at another node has failed too. The 3 s begin when the first dial
ends, within the 10 s for the whole question.

**Cost.** If the relay swallows packets, `status` takes 10 s, not 3 s, to show what is saved.

**Tests.** `a_change_of_node_is_no_reason_to_sign_under_the_saved_card`,
`testing/regressions/history/a-draining-node-makes-questions-give-up.py`,
`testing/regressions/field/dead-first-name-server-makes-status-stale-for-good.py`.
