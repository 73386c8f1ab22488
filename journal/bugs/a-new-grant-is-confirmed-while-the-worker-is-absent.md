# A new grant was confirmed while the worker was absent

- **Found by.** `testing/regressions/operator/restore-replays-an-old-revocation.py`, now and then.
- **How it showed.** All nodes restarted, and a revoked user was allowed again. His next job was refused: "the grant that
  this request names was revoked or replaced". Nothing ran, and the key stayed free.
- **Cause.** The worker's link to its mirrors was back half a second or more before the one that serves clients. In between,
  `allow` was confirmed, the relay called the worker absent, and the client signed under its saved card. Only the serving
  link woke the other. It also stopped dialling eagerly if a second node died during its login.
- **Fix.** Either link's login wakes the other, and a login that is cut short leaves the pace as it was. `allow` and
  `reload` are answered once the serving link is back, or after 10 s.
- **Not chosen.** A client could wait for every absent worker, which would slow each job that is left for one that is off.
- **What remains.** A user who has not reached the worker since the new grant, and submits while it is absent, is still
  refused and told to repeat the command.
- **Tests.** `a_grant_is_answered_once_clients_can_reach_the_worker`, `the_serving_link_is_behind_while_only_the_other_is_up`
  and `a_worker_in_demand_dials_often_although_a_second_node_died_during_its_login`.
