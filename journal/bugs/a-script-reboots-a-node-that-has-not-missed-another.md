# A script rebooted a node that had not yet missed another

**How it showed.** `absence/an-orderly-reboot-while-one-node-is-down-stops-reagents` failed once in CI: its job stayed pending.

**Cause.** A model traced it. A node leaves a mark only while its mirror lists another node as down, and that list is renewed every 100 ms. The script
killed one node, ran a job, and stopped the next 30 ms later. With no mark, work rightly waited. Without the job between, five runs of six failed in that way.

**Fix.** The script is about a node that is already down, so it now waits until the loss is known. It then passed eight runs of eight, and as many without that job.
The short window is listed as a limit. A mark at every stop would close it, but would make every returning node wait for its holder.
