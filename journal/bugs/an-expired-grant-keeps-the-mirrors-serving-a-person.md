# An expired grant kept the mirrors serving a person

- **Found by.** A model that tested the fixes to fleets.
- **How it showed.** Bob's own grant had run out. With the worker off he was taken out of his group, and still downloaded a result.
- **Cause.** Expired grants stay in the roster, and [a bulletin's list of each person's workers](mirrors-serve-a-person-whose-last-grant-was-taken-away.md) counted them.
- **Fix.** That list has each end, and the mirror judges it.
- **Rejected.** Leaving expired grants out would trust the administrator's clock, and miss a grant that runs out after the bulletin.
- **Cost.** Up to 10 more bytes for each item of the list. The relay sees those ends.
- **Test.** `fleet/an-expired-grant-keeps-the-mirrors-serving-a-person.py`.
