# Moving a key

## The problem

"It never will" used to be final, so a reagent could go to another worker on that word. `--replace` takes the word back. A fleet's coordinator
settles who gets the key, but outside a fleet one home could replace the job while another moved the reagent, and both ran.

## Options

Five histories on real processes each started one reagent twice. In them the replacement was pending, or still being pulled by its worker, or
left while the second worker's task was new to the mover, or hidden by a revocation, or made after the move.

| Option | Result |
|---|---|
| Ask the first worker for the key, and refuse if it is silent. | This was built first, and all five got past it. No question can find a request that has yet to arrive. |
| Mark the job as [followed](bugs/another-home-replaces-a-followed-job.md). | Not built. It would not stop `--replace=JOB`. |
| Forbid any replacement after a move. | Not built. A reagent that came back unused would be locked out of its instrument. |
| Refuse the replacements that were made before the move. | Not built. It would rest on two laptops' clocks. |
| Replace the job with a cancel. | Not built. The key would lead to another job than before, so a retry would get other bytes. |
| Count the moves, and have a replacement give that count. | Chosen. Each of the five starts once. |

## The choice

The worker decides between a move and a replacement, in the order of its journal. A request that was made before a move cannot know the new count.
A client asks for the count only if its home knows of the key on another worker, and so can judge what happened there, or if its user says `--again`.
The count passes to the key's entry when the job is dropped.

A move costs one commit on the first worker. It is sent after the cards are fresh and the inputs are read, so most mistakes in a command move
nothing, and `batch --check` only asks.

At first the client sent the move at once. In two scripts the first worker was off, so the command failed, and the reagent then ran nowhere,
although its replacement had been left. The client now sends the move only after the worker has answered the plain question.

A home that has never heard of the first job tells nobody, and nor does `--again`. Both are among the stated exceptions.
