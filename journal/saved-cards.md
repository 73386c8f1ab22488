# Signing under a saved card

## The problem
Every command fetched the worker's card before it signed. That is two trips between a party and its node, of the 9.5 that a
trivial keyed `run` took. Dialling takes two and the job four, so with the card it cannot go below eight.

## Options
- **Use any saved card.** Not built. A grant or an epoch from last month gives a refusal or `unknown` where a run was possible.
- **Use one that is under a minute old, and ask for a fresh one in the same message.** Built. A long-lived client already
  signed under such a card. By itself it took the trivial run to 7.9 trips, and sending the first call with the login to 6.0.
  The tasks must be as recent as the card, since they say which parameters are files, so their time is saved too.

## When the card was out of date
A signed refusal means that the request never starts, so the client makes a new one under the fresh card. A user whose grant
was replaced sees no difference, and a revoked one gets the usual error.

The first version also replaced a request that a new epoch called `unknown`, if only one copy had ever been sent. That was
wrong, and was removed: the relay can deliver that copy twice, once to the old epoch. No unsigned exchange can show otherwise
without the round trip that was to be saved. So a request that is signed for a lost epoch ends `unknown`, where a fresh card would have run it.

## When a saved card is not used
That failed a test of a rebuilt relay in 4 of 16 runs. Its `fetch` read the result with no word from the worker, and so succeeded in the
new epoch while the old card stayed fresh. The next job was signed under that card.

- **Drop the card at any sign of trouble.** Built. The signs are an absent, waiting or restarted worker, an absent mirror, a link that is
  down, and a result that is read without a card. By itself it passed that test in 30 of 30 runs.
- **Use it only if the last card took 20 ms or more.** Built. On a near worker it saves too little to pay for any risk.
- **Ask the node for its mirrors first.** Not built. It would show most new epochs, but costs every command one of the two trips.

What remains is a far worker that begins a new epoch between two commands less than a minute apart, neither of which sees any sign.

## A wrong guess
A request that is saved at once hid its key from the search of the mirrors, so another machine could not collect a finished job
by repeating `run` while the worker was off. That search now goes on for a request that this process has just made.

## Why the last case stays
A second look found no way to close it for free. None of these was built. The request leaves before the client has heard from the worker, so it
is like TLS's early data: after a rejection, nobody can show that no copy was taken elsewhere.

| Option | Why not |
|---|---|
| The client signs again, if the new epoch began before the request was made | A copy of the worker can still be running in the old epoch, having refilled its mirrors. The relay could give each a request. |
| The worker accepts such a request from its last epoch | The same, and it would rest on two clocks. |
| The job waits for the client to confirm the fresh card | The confirmation takes two trips, of which the commit hides one. |
| The node drops the request if its mirrors have changed | The client cannot trust that it did, so it still may not sign again. |
| The node's challenge names its mirrors, and the client waits for that before it signs | It is free behind a proxy, but costs a trip where TLS ends at the node, since the login does not wait for the challenge there. It says nothing of a worker's own mirrors. |

The answer is true, and nothing runs twice. It takes the loss of most mirrors and a restart within one minute.

## Given up in 0.3.0
The reasoning above looked only at epochs and grants. The saved tasks also say which parameters are files. After an owner added a file
parameter, the next command sent its path as text, which passed for a name among the inputs. The job was accepted, failed, and had spent its key.
And a request that was `unknown` for a lost epoch stayed the answer for its key in that home.

Every submission now fetches a card, and calls that wait together share one. That removed the signs of trouble, the replacement of
refused requests and two kinds of record. Through a 100 ms line a trivial run went from 6.1 round trips to 8.3, and one with a 1 MB input from 9.5 to 13.4.
Dialling the bulk connection while the card is on its way, on the word of the saved tasks, brought that to 12.1. The later figures are from a debug
build on a busy machine.

A card can still be outdated, since one is used while the worker is off, and a task can change while a request travels. So a request now says
which parameters are files, in a field that older requests lack and that is then not checked. A cancel keeps its encoding as empty text,
because ledgers and content hashes hold it.

## A slow worker is not out of reach
The outside check had a valid `run` refused, because its file "was sent as text". The shell signed under whatever was saved once a worker
had been silent for 3 s, or absent for 3 s, even if the saved tasks lacked the one in hand. A home can have a card and no tasks, since a
card comes with any reply. Both ways are now tests, and both failed. We cannot tell which one that run took.

`Core::choose_card` now decides, and the simulator runs it with two mutants.

| Case | Choice | Why not otherwise |
|---|---|---|
| The worker is connected but slow | Wait for the caller's whole patience, 10 s by default, and then take it as out of reach | Waiting without end would keep a request from being saved while a worker is frozen. |
| It is out of reach, and the saved tasks lack this one | Wait as long, then fail with no request | Signing is a guess, even with no parameters: the task may be `require_key`, which the check of other workers needs. Leaving the kinds unsigned brings back the spent key. |
| A recent card came with some other reply | Ask anyway | It says nothing of the tasks. |
| Another process saves tasks after this one was answered | Keep this one's | The other's answer may be the older. |
