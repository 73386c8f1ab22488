# A boot with a fast clock refused left jobs

- **Found by.** A model that tested the known bugs.
- **How it showed.** It did so if the mirrors had been replaced meanwhile, or the relay still had a copy of the request.
- **Cause.** New members had no lead to measure the jump by, and the relay's copy was judged before it had been measured.
- **Fix.** A new member has the others' median lead, and a start measures its jump before it judges any request.
- **Tests.** `known/a-boot-with-a-fast-clock-refuses-left-jobs.py`.
- **Cost.** None.
