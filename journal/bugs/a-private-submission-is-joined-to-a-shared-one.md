# A private submission was joined to a shared one

**Found by** a model that tested the known bugs.

**How it showed.** `readers=[]` returned a job that a colleague could read, if the same key was shared in the same call
or at the same moment.

**Cause.** Readers were compared only with requests in the book, where a planned one is not yet.

**Fix.** The plan keeps each new request's readers, and compares those too.

**Cost.** None.

**Tests.** `testing/regressions/known/a-private-submission-is-joined-to-a-shared-one.py`.
