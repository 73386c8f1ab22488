# A kill while a cancelled job's output was set aside made it `interrupted`

**Found by** a model that reviewed the fixes to packing.

**How it showed.** In a story, a job was cancelled while its output could not be stored, and its worker was killed before the outcome. It ended `interrupted`.

**Cause.** That decision was only in memory.

**Fix.** It is committed before the folder moves, and a start carries it out.

**Test.** `a_cancel_during_a_fault_outlasts_a_kill_while_the_output_is_set_aside`.
