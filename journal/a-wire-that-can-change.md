# A wire that can change

**The problem.** Every release so far had to be installed on all machines at one moment, since links took one version only.
That check was also all that kept a later client's restriction from an earlier worker, and the relay makes it. A script showed
[a request with an unknown field being run](bugs/a-request-with-an-unknown-condition-runs.md).
[The specification](../docs/spec/changes.md) has the rules that came of this. The options below were weighed by reading
the code. Only the chosen ones were built, and their cost in time was not measured.

## Finding an unknown field

| Option | Verdict |
|---|---|
| A strict decoder for each type in a request | Seven types today, and whoever adds an eighth must remember. |
| A list of critical fields, as in X.509 | The writer must remember instead, and forgetting runs the job. |
| Encode again, and demand the same bytes | It would refuse other encoders, which may write trailing nulls or order a map otherwise. |
| Encode again, and compare shapes | Chosen. Equal bytes end it at once. It also finds an unknown variant that the library reads as `None`. |

That habit of the library hid a second hole. Output in a new form would have been read as a success with no output, and then
reported as collected. It now makes the verdict *unknown*.

A plain refusal would be false for a spent key, since *refused* says that the work was never done. An alias would hand over a
result that may not meet the condition. So that case is a conflict.

## Versions

The first plan had each end send a range. It need not: each accepts any version from its own oldest on, so the newer end
decides, and it alone knows whether the two can work together. A request's first byte became 5, which 0.4.0 rejects. Requests
that begin with 1 are stored data whose bytes are their IDs, so they are still read, under the same check.

## Facts

An unknown fact is wrapped, and every decoding tries the wrapped bytes again, so an upgrade brings it into force with no
migration. A worker never confirms one, so an administrator sees who does not obey it. Parties and administrators are read
leniently, because setting one aside would also set its revocation aside.

## What was left

Signing the dialled host in a login works only if each node knows every name that leads to it. The documented set-ups behind
a load balancer tell it none, so [that bug](bugs/a-login-works-at-another-relay.md) stays open.
