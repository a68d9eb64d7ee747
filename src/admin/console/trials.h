#pragma once

#include <map>

#include "admin/console/call.h"
#include "base/time.h"
#include "weir/client.h"

namespace weir::console {

/// The filter box. A trial is a real session with one subscription, of whose events the browser is shown a sample.
class Trials {
 public:
  Result<boost::json::value> answer(const Call& call);
  Duration tend();

 private:
  class Trial;

  Result<boost::json::value> open(const ClientOptions& cluster);

  Loop loop_;
  /// By a random key. A page from another origin can send requests, but cannot read the answer that holds the key.
  std::map<std::string, std::shared_ptr<Trial>> trials_;
};

}  // namespace weir::console
