#pragma once

#include <pthread.h>

#include <utility>

#include "base/check.h"

namespace weir {

/// The calling thread's own `T`, for scratch space. `Purpose` tells several of one type apart.
///
/// The client library uses this in place of a `thread_local` that has a destructor. exit() destroys those before it
/// runs the application's exit handlers and static destructors, which may still publish. This one is freed only when
/// its thread ends, and is made again if something uses it even later.
template <class T, class Purpose = T>
T& per_thread() {
  thread_local T* own = nullptr;
  if (own) [[likely]]
    return *own;
  static const pthread_key_t key = [] {
    pthread_key_t made{};
    WEIR_CHECK(::pthread_key_create(&made, [](void*) { delete std::exchange(own, nullptr); }) == 0);
    return made;
  }();
  own = new T;
  ::pthread_setspecific(key, own);
  return *own;
}

}  // namespace weir
