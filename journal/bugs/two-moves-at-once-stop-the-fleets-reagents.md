# Two moves at once stopped the fleet's reagents

- **Found by.** A model that tested fleets.
- **How it showed.** The second new host waited for keys from the first, which had stopped fetching them.
- **Cause.** The command checked once that no move was under way, and made its edit again on a newer roster without that check.
- **Fix.** The edit is made only on the appointment that was checked. Such edits form one chain, so nothing can come between.
- **Tests.** `fleet/two-moves-at-once-stop-the-fleets-reagents.py`.
- **Cost.** The second administrator repeats the command. The check is in the command, so an earlier release's can still overtake a move.
