// Preloaded into brokers, this stands in for a bug that some filter brings out. It recognises LIKE patterns that say
// when to fail and how, such as '%fatal:match:abort:%'.
//
//   load     while the filter is compiled
//   match    while it searches an event's string
//
//   abort, segv, hang, or slow
//
// Nothing happens unless the file $FATAL_FILTER_SWITCH exists. A filter that is slow goes on once that is removed.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

static int starts_with(const char* text, size_t size, const char* start) {
  for (size_t at = 0; start[at]; ++at)
    if (at == size || text[at] != start[at]) return 0;
  return 1;
}

static int is_switched_on(void) { return access(getenv("FATAL_FILTER_SWITCH"), F_OK) == 0; }

static void fail_if_asked(const char* text, size_t size, const char* prefix, size_t prefix_size) {
  if (!starts_with(text, size, prefix) || !is_switched_on()) return;
  text += prefix_size;
  size -= prefix_size;
  if (starts_with(text, size, "abort")) abort();
  if (starts_with(text, size, "segv")) *(volatile char*)8 = 0;
  // ThreadSanitizer holds signals back until some call into the C library.
  while (starts_with(text, size, "hang") || is_switched_on()) time(NULL);
}

// A compiled pattern has the byte 0xff for each %, and compiling looks for those.
void* memchr(const void* text, int wanted, size_t size) {
  static const char prefix[] = "\xff" "fatal:load:";
  if ((unsigned char)wanted == 0xff) fail_if_asked(text, size, prefix, sizeof prefix - 1);
  for (const unsigned char* at = text; size > 0; ++at, --size)
    if (*at == (unsigned char)wanted) return (void*)at;
  return NULL;
}

void* memmem(const void* text, size_t size, const void* piece, size_t piece_size) {
  static const char prefix[] = "fatal:match:";
  fail_if_asked(piece, piece_size, prefix, sizeof prefix - 1);
  void* (*real)(const void*, size_t, const void*, size_t) = dlsym(RTLD_NEXT, "memmem");
  return real(text, size, piece, piece_size);
}
