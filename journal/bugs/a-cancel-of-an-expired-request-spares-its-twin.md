# A cancel of an expired request spared its twin

**Found by** a model that tested the clients.

**How it showed.** A reagent was cancelled in an outage that outlasted its request. A sheet that wrote a default out then ran it,
and so did `resume`, once another machine's earlier request had arrived.

**Cause.** That cancel spends no key, so only the home stands guard. It compared open requests letter for letter, and did
not check saved ones at all.

**Fix.** Both compare what the requests mean, and the saved one in
[one check where requests are sent](../the-check-before-sending.md). The error is `withdrawn`. An unanswered
request does not simply answer for the sheet's row, since it may have run under another default.

**Cost.** Such a sheet needs a `wait` for the cancelled job first.

**Test.** `testing/regressions/client/a-cancel-of-an-expired-request-spares-its-twin.py`.
The story is `an_open_client_stops_sending_the_twin_of_a_cancelled_request`.
