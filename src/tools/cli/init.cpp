// weir init: founds a planned cluster.

#include <fmt/core.h>

#include <thread>

#include "base/time.h"
#include "tools/cli/client_flags.h"
#include "tools/cli/terminal.h"
#include "tools/deploy/etcd_connection.h"
#include "tools/deploy/founder.h"

namespace weir::cli {
namespace {

using State = deploy::Founder::State;

constexpr Duration kPollInterval = 100ms;

struct Arguments {
  std::string plan;
  std::vector<std::string> without;
  double timeout_s = 60;
};

int run(const Arguments& arguments) {
  auto store = deploy::connect_to_etcd(arguments.plan);
  if (!store) return fail(store.error());
  deploy::Founder founder(std::move(*store), {arguments.without.begin(), arguments.without.end()});
  const Instant deadline = Instant::clock::now() + seconds(arguments.timeout_s);
  for (std::string told; founder.poll() == State::waiting && Instant::clock::now() < deadline;) {
    if (founder.reason() != told) print_note("waiting: " + founder.reason());
    told = founder.reason();
    std::this_thread::sleep_for(kPollInterval);
  }

  const State state = founder.finish();
  if (state == State::refused) return fail({Code::invalid_request, founder.reason()});
  if (state == State::waiting) {
    const std::string outcome =
        founder.has_written() ? "the outcome is unknown, so run this again: " : "no cluster was founded: ";
    return fail({Code::unavailable, outcome + founder.reason()});
  }
  print("{}\n", founder.has_written() ? "The cluster is founded. weir status will tell when it is healthy."
                                      : "The cluster exists already, so nothing was changed.");
  return 0;
}

const Registration registration("init", "Found a planned cluster, once its machines are running", [](Command& command) {
  auto& arguments = command.state<Arguments>();
  command.option("--plan", arguments.plan, "What `weir plan` wrote, a host's folder of it, or one broker's file")
      .required()
      .value_name("DIR");
  command.option("--without", arguments.without, "Do not wait for this broker, which has no data; may be repeated")
      .value_name("BROKER");
  command.option("--timeout", arguments.timeout_s, "Seconds to wait for etcd and the brokers").range(0, 1e6);
  command.examples("weir init --plan plan\nweir init --plan /etc/weir --without east-4");
  command.run([&] { return run(arguments); });
});

}  // namespace
}  // namespace weir::cli
