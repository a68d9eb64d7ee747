#pragma once

#include "admin/console/call.h"
#include "admin/status/survey.h"
#include "base/time.h"

namespace weir::console {

/// Asks the cluster on the console's behalf. Visitors with the same credential share one survey a second, so that more
/// of them cost the other brokers nothing.
class Lookout {
 public:
  admin::Reply answer(const Call& call);
  Duration tend();

 private:
  struct View {
    explicit View(ClientOptions cluster);

    admin::Observer observer;
    admin::Health health;
    boost::json::value pulse;
    Instant looked_at, used_at;
  };

  static admin::Reply pulse(View& view);

  std::map<std::string, View> views_;  ///< By credential.
};

}  // namespace weir::console
