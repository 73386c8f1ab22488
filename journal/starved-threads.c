// How long does a thread wait beside a stream of short tasks? See starved-threads.md.
// cc -O1 -static starved-threads.c -o starve && setsid -w taskset -c 0 ./starve nice,yield
#include <sched.h>
#include <stdio.h>
#include <string.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

enum { SHIMS = 6, RUN_MS = 2500, TURN_MS = 4 };

static double ms(clockid_t clock) {
  struct timespec now;
  clock_gettime(clock, &now);
  return now.tv_sec * 1e3 + now.tv_nsec / 1e6;
}

static void shim(const char *mode, double end) {
  while (ms(CLOCK_MONOTONIC) < end) {
    pid_t task = vfork();
    if (task == 0) {
      if (strstr(mode, "nice")) setpriority(PRIO_PROCESS, 0, 10);
      execl("/proc/self/exe", "task", NULL);
      _exit(1);
    }
    waitpid(task, NULL, 0);
    if (strstr(mode, "yield")) sched_yield();
  }
  _exit(0);
}

int main(int count, char **args) {
  if (count == 1) {
    for (volatile long step = 0; step < 300000; step++) continue;
    return 0;
  }
  double end = ms(CLOCK_MONOTONIC) + RUN_MS, longest = 0;
  for (int made = 0; made < SHIMS; made++)
    if (fork() == 0) shim(args[1], end);
  while (ms(CLOCK_MONOTONIC) < end) {
    usleep(20000);
    double began = ms(CLOCK_MONOTONIC), used = ms(CLOCK_THREAD_CPUTIME_ID);
    while (ms(CLOCK_THREAD_CPUTIME_ID) < used + TURN_MS) continue;
    double took = ms(CLOCK_MONOTONIC) - began;
    if (took > longest) longest = took;
  }
  printf("the longest turn took %.0f ms\n", longest);
  while (wait(NULL) > 0) continue;
}
