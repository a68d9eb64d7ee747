#pragma once

#include "admin/console/call.h"
#include "admin/status/observer.h"
#include "base/time.h"

namespace weir::console {

/// Answers the console's requests for the overview and for explanations. A Worker owns it, and calls it on one thread.
/// Visitors with the same credential share one round of reports a second, so more visitors cost the other brokers
/// nothing.
class Monitor {
 public:
  admin::Reply answer(const Call& call);
  Duration maintain();

 private:
  struct View {
    explicit View(const ClientOptions& cluster);

    admin::Observer observer;
    admin::Observer explainer;  ///< Looking a session up replaces its membership with the part that a tenant may see.
    admin::Health health;
    boost::json::value overview;
    Instant polled_at, used_at;
  };

  static admin::Reply overview(View& view);

  std::map<std::string, View> views_;  ///< By credential.
};

}  // namespace weir::console
