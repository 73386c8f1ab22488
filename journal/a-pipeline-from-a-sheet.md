# A pipeline from an unedited sheet

**Problem.** The first attempt at three steps from a sequencer's sheet could not be written. Such a sheet names samples and no files, and
`--column` took only whole cells. So no task with a `file` parameter could run from it, and no step could take the last one's results.

| Option | Why not, or why |
|---|---|
| Tasks find files on the worker by the sample's name | The files then pass outside the job: they are neither hashed into the request nor verified. |
| A script writes a new sheet for each step | That is the editing which `--column` was meant to end. |
| **`--column PARAM=PATTERN`**, as `--key` has | Chosen. It shares the key's parser, and `--out` already names each result's folder for its key. |

`examples/pipeline/check` runs it with seqtk, bwa under bubblewrap, and samtools. It stops the worker with SIGTERM during the first two steps
and kills it during the third, and each time starts a new copy of the program. It took 7 s with a debug build. The steps have since come
to [name each other's files](results-as-inputs.md).

## A test that timed out

`no_shape_stops_a_shim_or_a_deletion` once passed its 60 s on a busy machine. The time went in the test's own task, which dug 10,000 folders
deep from the inside. The kernel walks to the top for each `..` in a bind mount (`is_subdir` led the profile), and for each `mkdir` under
Landlock's file rules. The task now wraps each new folder round the others. Run side by side at a load average of about 50, the test went from 36 s to 8 s under
Landlock's rules, and from 9 s to 7 s without.
