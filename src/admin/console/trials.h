#pragma once

#include <map>

#include "admin/console/call.h"
#include "base/time.h"
#include "weir/client.h"

namespace weir::console {

/// Serves the console's "Try a filter" box. A trial is a real session with one subscription, and the browser is shown a
/// sample of its events. A Worker owns this object. Only the credential that opened a trial can use it.
class Trials {
 public:
  Result<boost::json::value> answer(const Call& call);
  Duration maintain();

 private:
  class Trial;

  Result<boost::json::value> open(const ClientOptions& cluster);

  Loop loop_;
  /// Each has a random key. A page from another origin can send requests, but cannot read the answer that holds the
  /// key.
  std::map<std::string, std::shared_ptr<Trial>> trials_;
};

}  // namespace weir::console
