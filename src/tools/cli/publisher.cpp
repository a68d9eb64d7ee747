// weir publisher: the names that publishers have opened.

#include <fmt/format.h>

#include <boost/json/serialize.hpp>

#include "admin/status/fields.h"
#include "admin/status/order.h"
#include "admin/status/sessions.h"
#include "tools/cli/client_flags.h"
#include "tools/cli/doubt.h"
#include "tools/cli/outcome.h"

namespace weir::cli {
namespace {

namespace json = boost::json;
using admin::field, admin::number, admin::text;

struct PublisherFlags : ClientFlags {
  std::string tenant;
  std::vector<std::string> names;
  bool is_forced = false;
};

std::string sequence_of(const json::value& row) {
  if (field(row, "last_sequence").is_null()) return "";
  const std::uint64_t epoch = number(row, "sequence_epoch");
  return json::serialize(field(row, "last_sequence")) + (epoch == 0 ? "" : fmt::format(" in {}", epoch));
}

int list(const PublisherFlags& flags) {
  admin::Observer cluster(flags.options(), admin::kCheckTimeout);
  const auto found = admin::list_publishers(cluster, flags.tenant);
  if (!found) return fail(found.error());
  std::size_t width = 9;
  for (const auto& [name, row] : found->rows) width = std::max(width, name.size());
  const auto print_row = [&](const auto&... cells) {
    print("{1:<{0}}  {2:<9}  {3:>9}  {4:>8}  {5:>9}  {6:>22}  {7}\n", width, cells...);
  };
  if (!flags.json && !found->rows.empty())
    print_row("publisher", "state", "idle, s", "standbys", "keys", "last sequence", "tenant");
  for (const auto& [name, fields] : found->rows) {
    const json::value row = fields;
    if (flags.json) {
      fmt::print("{}\n", json::serialize(row));
      continue;
    }
    const std::string idle = fields.contains("idle_ms") ? fmt::format("{:.1f}", number(row, "idle_ms") / 1e3) : "";
    print_row(name, text(row, "state"), idle, number(row, "standbys"), number(row, "keys"), sequence_of(row),
              text(row, "tenant"));
  }
  const auto& [code, why] = found->shortfall;
  if (code == Code::ok) return 0;
  return fail({code, code == Code::unavailable ? "the list may be incomplete: " + why : why});
}

Result<std::string> delete_one(admin::Observer& cluster, const std::string& name, bool is_forced) {
  const Result<bool> was_there = admin::delete_publisher(cluster, name, is_forced, print_doubt);
  if (!was_there) return Error{was_there.error().code, fmt::format("{}: {}", name, was_there.error().message)};
  if (*was_there) return fmt::format("Publisher {} is deleted.", name);
  // This is no failure, so that a script may repeat the command.
  return fmt::format("There is no publisher {}, so nothing was deleted.{}", name,
                     name.find('/') == name.npos ? " In a secure cluster, another tenant's is TENANT/NAME." : "");
}

int delete_all(const PublisherFlags& flags) {
  admin::Observer cluster(flags.options(), admin::kCheckTimeout);
  if (const Error error = cluster.read_brokers(); error.code != Code::ok) return print_outcome(flags, error);
  explain_interruption();
  int status = 0;
  for (const std::string& name : flags.names) {
    status |= print_outcome(flags, delete_one(cluster, name, flags.is_forced));
    std::fflush(stdout);
  }
  return status;
}

const Registration registration("publisher", "List and delete publishers", [](Command& group) {
  Command listing = group.subcommand("list", "List publishers, and when each last published. A tenant sees its own");
  auto& flags = listing.state<PublisherFlags>();
  flags.declare(listing);
  listing.option("--tenant", flags.tenant, "Only those that this tenant opened last").not_empty();
  listing.examples("weir publisher list\nweir publisher list --tenant acme --json");
  listing.run([&] { return list(flags); });

  Command deleting =
      group.subcommand("delete", "Delete publishers' names, with their last values, and free their room");
  auto& deleted = deleting.state<PublisherFlags>();
  deleted.declare(deleting);
  deleting
      .option("NAME", deleted.names, "As its publisher gave it or as it is listed. To an administrator, TENANT/NAME")
      .required();
  deleting.flag("--force", deleted.is_forced, "Even if a process has the name open, which is then fenced out");
  deleting.examples("weir publisher delete ticks-20270108 ticks-20270109");
  deleting.run([&] { return delete_all(deleted); });
});

}  // namespace
}  // namespace weir::cli
