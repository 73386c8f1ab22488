# A test failed with "Text file busy"

- **Found by.** A model that listed the known bugs, on a busy machine.
- **How it showed.** `the_sandbox_hides_the_worker_and_nothing_else` failed now and then.
- **Cause.** The test copied a program in its own process. A child that another test forked meanwhile held the file open
  for writing until its exec, and Linux refuses to run such a file. This was read from the code, and not reproduced.
- **Fix.** `cp` makes the copy, so the test's process never has the file open. Its assertions are the same.
- **Cost.** None.
- **Tests.** The test itself.
