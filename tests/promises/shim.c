// Preloaded into every node and client of the check.
//
//   $SOURCE_HOST       A client's connections come from this address, so that a firewall rule can cut one client off.
//   $DISK_MS           Each write by a thread first waits for up to this long, so that a kill loses what a power cut would.
//   $FAULTS/PID.writes While it exists, each write of that process takes as many milliseconds as the file has bytes.
//   $FAULTS/PID.reads  The same for reads.
//   $FAULTS/$NODE.failing-reads, -listings, -opens
//                      While one exists, those calls fail for the files in $DATA.
//   $FAULTS/fatal      While it exists, a broker aborts when it searches a string for "fatal:match". This stands in
//                      for a bug that one filter brings out.

#define _GNU_SOURCE
#include <arpa/inet.h>
#include <dirent.h>
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

#define NEXT(name)                 \
  static __typeof__(name)* next;   \
  if (!next) next = dlsym(RTLD_NEXT, #name)

static long now_ms(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return now.tv_sec * 1000 + now.tv_nsec / 1000000;
}

static int is_waiting(const char* kind, long began_ms) {
  char path[512];
  struct stat file;
  if (!getenv("FAULTS")) return 0;
  snprintf(path, sizeof path, "%s/%d.%s", getenv("FAULTS"), getpid(), kind);
  return stat(path, &file) == 0 && now_ms() - began_ms < file.st_size;
}

static void wait_for_disk(const char* kind) {
  if (getenv("DISK_MS") && kind[0] == 'w') usleep(rand() % (1000 * atoi(getenv("DISK_MS"))));
  for (const long began_ms = now_ms(); is_waiting(kind, began_ms);) usleep(5000);
}

// Whether that kind of call is to fail for this file, or for the files in this folder.
static int is_failing(const char* kind, int file) {
  const char* data = getenv("DATA");
  if (!data || !getenv("FAULTS")) return 0;
  const int error = errno;
  char path[512], target[512] = "";
  snprintf(path, sizeof path, "%s/%s.failing-%s", getenv("FAULTS"), getenv("NODE"), kind);
  const int is_wanted = access(path, F_OK) == 0;
  snprintf(path, sizeof path, "/proc/self/fd/%d", file);
  const int fails = is_wanted && readlink(path, target, sizeof target - 1) > 0 && strncmp(target, data, strlen(data)) == 0;
  errno = fails ? EIO : error;
  return fails;
}

struct dirent* readdir(DIR* listing) {
  NEXT(readdir);
  return is_failing("listings", dirfd(listing)) ? NULL : next(listing);
}

int openat(int folder, const char* name, int flags, ...) {
  NEXT(openat);
  va_list list;
  va_start(list, flags);
  const int mode = va_arg(list, int);
  va_end(list);
  if ((flags & O_ACCMODE) == O_RDONLY && strstr(name, ".segment") && is_failing("opens", folder)) return -1;
  return next(folder, name, flags, mode);
}

int connect(int socket, __CONST_SOCKADDR_ARG address, socklen_t size) {
  NEXT(connect);
  struct sockaddr_in source = {.sin_family = AF_INET};
  const char* host = getenv("SOURCE_HOST");
  if (host && address.__sockaddr__->sa_family == AF_INET && inet_pton(AF_INET, host, &source.sin_addr) == 1)
    bind(socket, (struct sockaddr*)&source, sizeof source);
  return next(socket, address, size);
}

ssize_t pread(int file, void* bytes, size_t length, off_t offset) {
  NEXT(pread);
  wait_for_disk("reads");
  if (is_failing("reads", file)) return -1;
  return next(file, bytes, length, offset);
}

ssize_t pwritev(int file, const struct iovec* parts, int count, off_t offset) {
  NEXT(pwritev);
  wait_for_disk("writes");
  return next(file, parts, count, offset);
}

long syscall(long number, ...) {
  NEXT(syscall);
  static long submitted_ms;
  if (number == SYS_io_submit) submitted_ms = now_ms();
  if (number == SYS_io_getevents && is_waiting("writes", submitted_ms)) return 0;
  long arguments[6];
  va_list list;
  va_start(list, number);
  for (int index = 0; index < 6; ++index) arguments[index] = va_arg(list, long);
  va_end(list);
  return next(number, arguments[0], arguments[1], arguments[2], arguments[3], arguments[4], arguments[5]);
}

void* memmem(const void* text, size_t size, const void* piece, size_t piece_size) {
  NEXT(memmem);
  if (piece_size >= 11 && memcmp(piece, "fatal:match", 11) == 0 && getenv("FAULTS")) {
    char path[512];
    snprintf(path, sizeof path, "%s/fatal", getenv("FAULTS"));
    if (access(path, F_OK) == 0) abort();
  }
  return next(text, size, piece, piece_size);
}
