# A pool that is made on three hosts keeps its ticket

**Found by** a model's review of [three coordinators](../three-coordinators.md).

**Cause.** Only `fleet coordinator` settled a pool on its hosts. Until somebody ran that, the roster held the ticket with which the first host
could begin a second journal on an empty disk. Nobody saw that happen.

**Fix.** `fleet pool` waits for the hosts and settles the pool. If they are not ready in time, it exits with 14.

The same review saw a stopping host try to open its mirror again, and log an error. `watch::Receiver::wait_for` succeeds on a closed channel
whose last value fits, so two loops never ended. They now end when the channel closes.

**Test.** `hosts/a-new-pool-settles` has a case for each.
