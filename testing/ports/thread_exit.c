// At a process's exit, Wine ends its other threads by pthread_exit from a signal handler. glibc then
// loads and runs its unwinder, which is not safe there: the process can hang or crash. This only exits.
#include <sys/syscall.h>
#include <unistd.h>

void pthread_exit(void *value) {
  for (;;) syscall(SYS_exit, 0);
}
