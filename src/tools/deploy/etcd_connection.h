#pragma once

#include <future>

#include "runtime/etcd/etcd_store.h"
#include "weir/error.h"

namespace weir::deploy {

/// Connects a command to etcd as one of a plan's brokers, with that broker's key. It needs no credential, and no broker
/// that could check one. `plan` is a whole plan, one host's folder of it, or a broker's file. The store may be called
/// from any thread, and its callbacks run on a thread of its own.
Result<std::unique_ptr<Store>> connect_to_etcd(const std::filesystem::path& plan);

/// Calls `begin` with a callback, and returns the future of what that is given.
template <class T>
std::future<T> future_of(const auto& begin) {
  const auto promise = std::make_shared<std::promise<T>>();
  std::future<T> future = promise->get_future();
  begin([promise](const T& value) { promise->set_value(value); });
  return future;
}

}  // namespace weir::deploy
