#pragma once

#include <map>

#include "base/duration_histogram.h"
#include "bench/generator/drive/assignment.h"
#include "weir/client.h"

namespace weir::bench {

/// Reads a cluster.json, as `weir up` and `weir plan` write it.
Result<std::vector<BrokerAddress>> brokers_in_file(const std::string& path);
/// Asks one of the servers for the cluster's membership.
Result<std::vector<BrokerAddress>> brokers_known_to(const std::vector<std::string>& servers);

/// Samples what the brokers do and cost, from their own reports, and from /proc for those on this machine. Shard 0's
/// ShardRun owns it.
class BrokerWatch {
 public:
  explicit BrokerWatch(std::vector<BrokerAddress> brokers);

  /// Waits a little for the reports. A broker that does not answer in time is left out of this sample.
  void sample(Micros now);
  /// A JSON object, of what happened between the first sample and the last.
  std::string figures() const;

 private:
  using Counters = std::map<std::string, double>;

  /// Adds up a counter's rises, and starts again from zero when its broker has.
  struct Rise {
    std::optional<double> last;
    double total = 0;
    double observe(double value, bool first_sample);
  };

  struct Link {
    Rise forwarded, withheld;
    double entries = 0;
  };

  struct Timing {
    std::array<Rise, DurationHistogram::kBuckets> buckets;
    Rise total_ms;
  };

  struct Broker {
    BrokerAddress address;
    std::map<std::string, Rise> counters;
    std::map<std::string, Timing> timings;
    std::map<std::string, Link> links;
    Rise cpu_seconds, page_faults;
    double rss_mb = 0;
  };

  void take_report(Broker& broker, const std::string& report, Counters& moment) const;
  void take_process(Broker& broker, Counters& moment) const;
  /// The mean and some quantiles of each timing, over all brokers.
  std::map<std::string, Counters> timings_ms() const;

  std::vector<Broker> brokers_;
  std::vector<Counters> series_;
  Loop loop_;
  std::vector<Client> clients_;
};

}  // namespace weir::bench
