// weir backup: copies a running cluster's data, as it was at one moment.

#include "tools/deploy/backup.h"

#include <boost/json/serialize.hpp>

#include "runtime/os/process.h"
#include "tools/cli/client_flags.h"
#include "tools/cli/outcome.h"

namespace weir::cli {
namespace {

struct BackupFlags : ClientFlags {
  std::string folder;
  double megabytes_per_second = 100;
};

int run(const BackupFlags& flags) {
  os::raise_open_file_limit();
  const auto on_retry = [](const Error& why) { print_note("trying again, because of " + why.message); };
  const auto report = deploy::back_up({flags.options(), flags.folder, flags.megabytes_per_second * 1e6, on_retry});
  if (!report) return print_outcome(flags, report.error());
  if (flags.json) {
    const boost::json::object line{{"type", "ack"},
                                   {"brokers", report->brokers},
                                   {"bytes", report->bytes},
                                   {"bytes_fetched", report->bytes_fetched}};
    fmt::print("{}\n", boost::json::serialize(line));
  } else {
    print("{} has a verified backup of {} brokers: {:.1f} MB, of which {:.1f} MB are new.\n", flags.folder,
          report->brokers, report->bytes / 1e6, report->bytes_fetched / 1e6);
  }
  return 0;
}

const Registration registration("backup", "Copy a running cluster's data, for weir restore", [](Command& command) {
  auto& flags = command.state<BackupFlags>();
  flags.declare(command);
  command
      .option("--out", flags.folder,
              "A new folder, or an earlier backup, which is replaced by fetching only what is new")
      .value_name("DIR")
      .required();
  command.option("--rate", flags.megabytes_per_second, "The most megabytes a second from each broker").range(0.1, 1e6);
  command.examples("weir backup --out /backups/latest");
  command.run([&] { return run(flags); });
});

}  // namespace
}  // namespace weir::cli
