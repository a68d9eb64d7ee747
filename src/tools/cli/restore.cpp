// weir restore: puts a backup in place on a stopped host, or says what has happened to its data folders.

#include "tools/deploy/restore.h"

#include "runtime/os/files.h"
#include "tools/cli/command.h"
#include "tools/cli/print.h"
#include "tools/deploy/broker_file.h"
#include "tools/deploy/etcd_file.h"
#include "tools/deploy/plan.h"

namespace weir::cli {
namespace {

namespace fs = std::filesystem;
using deploy::DataFolder;
using deploy::HostFolder;

struct Arguments {
  std::string plan, host, config, data, from;
  bool in_place = false, moved = false, drill = false;
};

Error refusal(std::string why) { return {Code::invalid_request, std::move(why)}; }

/// The processes of a cluster that `weir up` runs. They share one folder, which holds their data too.
Result<HostFolder::Contents> contents_of_shared_folder(const fs::path& folder) {
  if (!os::is_absent(folder / "hosts") || !os::is_absent(HostFolder(folder).contents_file()))
    return refusal("give --host, to say which machine this is");
  const auto inventory = deploy::Plan::read(folder);
  if (!inventory) return inventory.error();
  HostFolder::Contents all{.options = {.data = folder}};
  for (const auto& [machine, contents] : deploy::Plan(*inventory, folder).hosts()) {
    std::ranges::copy(contents.brokers, std::back_inserter(all.brokers));
    std::ranges::copy(contents.etcd, std::back_inserter(all.etcd));
  }
  return all;
}

Result<std::vector<DataFolder>> folders_in_plan(const Arguments& arguments) {
  const Result<HostFolder> host =
      arguments.host.empty() ? HostFolder(arguments.plan) : HostFolder::find(arguments.plan, arguments.host);
  if (!host) return host.error();
  const auto contents = arguments.host.empty() ? contents_of_shared_folder(host->path()) : host->read_contents();
  if (!contents) return contents.error();
  const fs::path data = arguments.data.empty() ? contents->options.data : fs::path(arguments.data);
  const fs::path backup = arguments.from;
  std::vector<DataFolder> folders;
  for (const std::string& name : contents->brokers) folders.push_back({name, data / name, backup / name});
  for (const std::string& name : contents->etcd) {
    const auto config = deploy::read_etcd_file(host->etcd_file(name));
    if (!config) return config.error();
    folders.push_back({name, data / name, backup / name, config->self.peer().text()});
  }
  return folders;
}

Result<std::vector<DataFolder>> folders_of(const Arguments& arguments) {
  if (arguments.plan.empty() == arguments.config.empty()) return refusal("give either --plan or --config");
  if (!arguments.plan.empty()) return folders_in_plan(arguments);
  if (!arguments.host.empty()) return refusal("--host goes with --plan");
  const auto config = deploy::read_broker_file(arguments.config);
  if (!config) return config.error();
  return std::vector{DataFolder{config->broker.name, arguments.data.empty() ? config->data : fs::path(arguments.data),
                                arguments.from}};
}

Result<deploy::RestoreReport> restore(const Arguments& arguments) {
  if (!arguments.from.empty() + arguments.in_place + arguments.moved != 1)
    return refusal("give one of --from, --in-place and --moved");
  if (arguments.moved && arguments.drill) return refusal("a drill is a restore, so --drill does not go with --moved");
  if (!arguments.from.empty() && os::is_absent(arguments.from)) return refusal("there is no folder " + arguments.from);
  const auto folders = folders_of(arguments);
  if (!folders) return folders.error();
  if (arguments.moved) return deploy::declare_move(*folders);
  if (arguments.in_place) return deploy::declare_rollback(*folders, arguments.drill);
  return deploy::restore_from_backups(*folders, arguments.drill);
}

int run(const Arguments& arguments) {
  const Result<deploy::RestoreReport> report = restore(arguments);
  if (!report) return fail(report.error());
  for (const std::string& line : *report) print("{}\n", line);
  return 0;
}

const Registration registration("restore", "Put a backup in place on a stopped machine", [](Command& command) {
  auto& arguments = command.state<Arguments>();
  command
      .option("--plan", arguments.plan, "This host's folder of what `weir plan` wrote, all of it, or that of `weir up`")
      .value_name("DIR");
  command.option("--host", arguments.host, "This machine, as the inventory names it").value_name("HOST");
  command.option("--config", arguments.config, "Instead of a plan, the file of just one broker").value_name("FILE");
  command.option("--data", arguments.data, "The data is here, whatever the plan or the file says").value_name("DIR");
  command.option("--from", arguments.from, "Verify this copy of the data, and put it in place").value_name("DIR");
  command.flag("--in-place", arguments.in_place,
               "The data has been rolled back already, as with a snapshot of its disk");
  command.flag("--moved", arguments.moved, "The data is a copy that has lost nothing, and replaces the original");
  command.flag("--drill", arguments.drill, "The original runs on, and clients of this copy must not disturb it");
  command.examples(
      "weir restore --plan /etc/weir --host 10.1.0.4 --from /backups/monday\n"
      "weir restore --plan /etc/weir --host 10.1.0.4 --in-place\n"
      "weir restore --config /etc/weir/brokers/a1.toml --moved");
  command.run([&] { return run(arguments); });
});

}  // namespace
}  // namespace weir::cli
