// glibc loads libgcc at the first pthread_exit, under the loader's lock. Wine may kill that thread
// meanwhile, and the process then hangs at its exit until it is killed. So this loads it at the start.
#include <execinfo.h>

__attribute__((constructor)) static void load_unwinder(void) {
  void *frame;
  backtrace(&frame, 1);
}
