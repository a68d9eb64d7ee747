#pragma once

#include <pthread.h>

#include <cstddef>

// Null except in a build with sanitizers.
// NOLINTNEXTLINE(bugprone-reserved-identifier): the sanitizers chose the name.
extern "C" [[gnu::weak]] std::size_t __sanitizer_get_current_allocated_bytes();

namespace weir {

/// While it lives, starting a thread fails as it does in a process that has no room for another stack.
class NoNewThreads {
 public:
  NoNewThreads() {
    pthread_getattr_default_np(&usual_);
    if (!is_in_force()) return;
    pthread_attr_t too_large;
    pthread_attr_init(&too_large);
    pthread_attr_setstacksize(&too_large, std::size_t{1} << 60);
    pthread_setattr_default_np(&too_large);
    pthread_attr_destroy(&too_large);
  }
  NoNewThreads(const NoNewThreads&) = delete;
  NoNewThreads& operator=(const NoNewThreads&) = delete;
  ~NoNewThreads() {
    pthread_setattr_default_np(&usual_);
    pthread_attr_destroy(&usual_);
  }

  bool is_in_force() const { return !__sanitizer_get_current_allocated_bytes; }

 private:
  pthread_attr_t usual_;
};

}  // namespace weir
