"""A program in the background ends `main` with pthread_exit, and its thread goes on with the result open. Needs cc."""

from rig import *

CONTROL = os.environ.get("CONTROL") == "1"
PROGRAM = """#include <pthread.h>
#include <stdio.h>
#include <unistd.h>
static void *acquire(void *unused) {
    FILE *file = fopen("trace.csv", "w");
    for (int row = 0; row < 20; row++) { fprintf(file, "%d\\n", row); sleep(1); }
    fclose(file);
    return unused;
}
int main(int count, char **args) {
    pthread_t thread;
    pthread_create(&thread, NULL, acquire, NULL);
    if (count > 1) pthread_join(thread, NULL);
    pthread_exit(NULL);
}
"""


def case_a_leftover_that_is_writing_is_waited_for_or_fails_the_job():
    with Rig() as rig:
        subprocess.run(
            ["cc", "-pthread", "-x", "c", "-o", rig.lab / "acquire", "-"],
            input=PROGRAM,
            text=True,
            check=True,
        )
        script = f"{rig.lab}/acquire {'join' if CONTROL else ''} & sleep 1"
        rig.add_worker(
            "w", rig.add_user(), tasks=shell_task("acquire", script, more='outputs = ["trace.csv"]')
        )
        job = rig.job("run", "w", "acquire", "--out", "got")
        rows = len((rig.dir / "got/trace.csv").read_text().split())
        need(
            rows == 20 or job["state"] != "succeeded",
            f"it succeeded with {rows} of 20 rows, and note {job.get('note')!r}",
        )


main(globals())
