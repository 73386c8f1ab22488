# A handover during an upload lost a left input

A client learns a worker's members only from the answers to its items, and sent none while it uploaded a large input. If the
mirrors handed the log over meanwhile, it went on with the old members. What followed depended on those:

| The former members | What the user got |
|---|---|
| Still had the announcement | They took the input, and the new set took the request, so the job was confirmed as left. Their survey had settled while no copy was whole, so they then dropped it uncopied. The job never ran. |
| Had dropped it | "They have too little room", in 12 of 20 uploads beside two drains. |
| Were gone | The command waited for good. |

Real processes showed the last two. The first needs an upload to end in the few seconds before a former member drops its copy, or
longer if that cannot reach a member. Only the simulator has shown it.

An upload now counts only if the request is then kept in the set in which the upload ended. No sealed member keeps an item, so
any later handover comes after the input was whole, and its surveys copy it. Otherwise the client announces the request again.
A refusal likewise stands only the second time in one set. The client also repeats its last announcement every 2 s during an upload.

A mirror could instead have surveyed again whenever an input became whole. That would not have ended the other two failures, and on a
busy relay the all-clear would seldom have come, since it waits for every survey.
