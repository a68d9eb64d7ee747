#include "core/broker/publisher_listing.h"

#include <boost/json.hpp>

#include "core/tenant/credential.h"

namespace weir {
namespace {

namespace json = boost::json;
using Publisher = PublisherTable::Publisher;

constexpr std::size_t kNamesInAPage = 500;

bool is_current(const Context& context, const Publisher& publisher) {
  const auto account = context.tenants.accounts.find(publisher.last_tenant);
  return !publisher.has_moved_away() && (account == context.tenants.accounts.end() ||
                                         account->second.tenant.deletions <= publisher.last_tenant_deletions);
}

Duration silence_of(const Context& context, const Publisher& publisher) {
  return std::max<Duration>(context.read_time_of_day() - publisher.published_at * 1ns, 0s);
}

json::object describe(const Context& context, LogId log, const StreamWriter& writer, std::string_view name) {
  const PublisherTable& table = writer.publisher_table();
  const Publisher& publisher = *table.find(name);
  const auto values = table.last_values().tables().find(name);
  std::uint64_t keys = 0;
  if (values != table.last_values().tables().end())
    for (const LastValues::Share& share : values->second.shares) keys += share.values;
  json::object row{{"name", name},
                   {"state", writer.holder_of(name) ? "connected"
                             : publisher.is_deleted ? "deleted"
                             : publisher.is_closed  ? "closed"
                                                    : "absent"},
                   {"standbys", writer.standbys_of(name)},
                   {"keys", keys},
                   {"stream", context.cluster.membership.name_of(log)}};
  if (!publisher.last_tenant.empty()) row["tenant"] = publisher.last_tenant;
  if (publisher.published_at != 0) row["idle_ms"] = silence_of(context, publisher) / 1ms;
  if (publisher.key_ttl_ms != 0) row["key_ttl_ms"] = publisher.key_ttl_ms;
  if (publisher.has_sequence && !publisher.is_sequence_deleted) {
    row["last_sequence"] = publisher.sequence;
    row["sequence_epoch"] = publisher.sequence_epoch;
  }
  return row;
}

json::object describe_led_streams(const Context& context, Logs& logs) {
  json::array led;
  for (const auto& [log, stream] : logs.streams()) led.emplace_back(raw(log));
  return {{"groups", std::move(led)}, {"group_count", context.cluster.membership.shape.streams}};
}

}  // namespace

std::string known_name(Accounts& accounts, std::string_view publisher) {
  const std::size_t slash = publisher.find('/');
  const Account* account = slash == publisher.npos ? nullptr : accounts.named(publisher.substr(0, slash));
  if (!account) return std::string(publisher);
  const auto name = account->publisher_name(publisher.substr(slash + 1));
  return name ? *name : "";
}

std::optional<FoundPublisher> find_publisher(Context& context, Logs& logs, const Caller& caller,
                                             std::string_view given) {
  Result<std::string> name = std::string(given);
  if (caller.may_administer())
    name = known_name(context.tenants.accounts, given);
  else if (!given.starts_with(kPseudonymMark))
    name = caller.account->publisher_name(given);
  for (auto& [log, stream] : logs.streams()) {
    const Publisher* const record = name ? stream.stream_writer.publisher_table().find(*name) : nullptr;
    if (record && is_current(context, *record) &&
        (caller.may_administer() || record->last_tenant == caller.account->name))
      return FoundPublisher{*name, log, stream.stream_writer};
  }
  return std::nullopt;
}

json::object show_publisher(const Context& context, Logs& logs, const std::optional<FoundPublisher>& found) {
  json::object answer = describe_led_streams(context, logs);
  if (found) answer["publisher"] = describe(context, found->stream, found->writer, found->name);
  return answer;
}

json::object list_publishers(const Context& context, Logs& logs, std::string_view tenant, std::string_view after) {
  std::map<std::string_view, LogId> page;
  for (const auto& [log, stream] : logs.streams()) {
    const PublisherTable& table = stream.stream_writer.publisher_table();
    const auto& names = table.publishers();
    for (auto at = names.upper_bound(after); at != names.end(); ++at) {
      const bool is_full = page.size() == kNamesInAPage;
      if (is_full && at->first > page.rbegin()->first) break;
      if (!(tenant.empty() || at->second.last_tenant == tenant) || !is_current(context, at->second)) continue;
      if (at->second.is_deleted && !table.has_last_values(at->first)) continue;
      if (page.try_emplace(at->first, log).second && is_full) page.erase(std::prev(page.end()));
    }
  }
  json::array rows;
  for (const auto& [name, log] : page)
    rows.push_back(describe(context, log, logs.streams().at(log).stream_writer, name));
  json::object answer = describe_led_streams(context, logs);
  answer["publishers"] = std::move(rows);
  return answer;
}

FeedFigures figures_of_feeds(const Context& context, Logs& logs) {
  FeedFigures figures;
  for (const auto& [log, stream] : logs.streams()) {
    const StreamWriter& writer = stream.stream_writer;
    for (const std::string& name : writer.publisher_table().feeds()) {
      const Publisher& feed = *writer.publisher_table().find(name);
      if (feed.is_closed || !is_current(context, feed)) continue;
      if (const Duration silence = silence_of(context, feed); silence < 24h)
        figures.longest_silence = std::max(figures.longest_silence, silence);
      const PublisherChannel* const holder = writer.holder_of(name);
      figures.without_standby += holder && holder->is_standby && writer.standbys_of(name) == 0;
    }
  }
  return figures;
}

}  // namespace weir
