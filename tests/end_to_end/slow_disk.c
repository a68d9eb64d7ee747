// Preloaded into a broker, this makes its disk slow or makes it hang, while the rest of the process runs as usual.
//
// While the file $SLOW_DISK_FOLDER/PID.writes exists, each write of that process takes as many milliseconds as the
// file is long in bytes. PID.reads does the same for reads. Removing the file ends every wait.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

static long now_ms(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return now.tv_sec * 1000 + now.tv_nsec / 1000000;
}

static int is_still_waiting(const char* kind, long began_ms) {
  char path[4096];
  struct stat file;
  snprintf(path, sizeof path, "%s/%d.%s", getenv("SLOW_DISK_FOLDER"), getpid(), kind);
  return stat(path, &file) == 0 && now_ms() - began_ms < file.st_size;
}

static void wait_for_disk(const char* kind) {
  const long began_ms = now_ms();
  while (is_still_waiting(kind, began_ms)) usleep(5000);
}

ssize_t pread(int file, void* bytes, size_t length, off_t offset) {
  ssize_t (*next)(int, void*, size_t, off_t) = dlsym(RTLD_NEXT, "pread");
  wait_for_disk("reads");
  return next(file, bytes, length, offset);
}

ssize_t pwritev(int file, const struct iovec* parts, int count, off_t offset) {
  ssize_t (*next)(int, const struct iovec*, int, off_t) = dlsym(RTLD_NEXT, "pwritev");
  wait_for_disk("writes");
  return next(file, parts, count, offset);
}

// A broker has one asynchronous write under way at a time, and only its event loop starts them and collects them.
long syscall(long number, ...) {
  static long submitted_ms;
  if (number == SYS_io_submit) submitted_ms = now_ms();
  if (number == SYS_io_getevents && is_still_waiting("writes", submitted_ms)) return 0;

  long arguments[6];
  va_list list;
  va_start(list, number);
  for (int index = 0; index < 6; ++index) arguments[index] = va_arg(list, long);
  va_end(list);
  long (*next)(long, ...) = dlsym(RTLD_NEXT, "syscall");
  return next(number, arguments[0], arguments[1], arguments[2], arguments[3], arguments[4], arguments[5]);
}
