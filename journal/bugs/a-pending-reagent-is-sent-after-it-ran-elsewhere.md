# A pending reagent was sent after it had run elsewhere

One machine of a synchronised home had a reagent's request pending for a worker that was off. The other ran that key on a second worker, outside any fleet.
After a synchronisation, repeating the first command, `wait` or `resume` sent the saved request, and the reagent ran twice.

The home compared a key with other workers' jobs only when it signed a new request. It now also does so before any call sends a saved one.
That needed one more fact, since a pair that was made with `--again` must still go. A pending request from 0.4.0 lacks it, so its command needs `--again` once more.

A process that is already sending the request goes on, and one that was left on the mirrors is out of the home's hands. Both were sent before the files arrived.

Test: `client/pending-reagent-is-sent-after-it-ran-elsewhere`.
