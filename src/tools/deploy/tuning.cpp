#include "tools/deploy/tuning.h"

#include <fmt/format.h>

#include <charconv>
#include <cmath>
#include <span>
#include <variant>

#include "base/waits.h"

// Every area is included, so that its settings are known whatever else a program links.
#include "core/broker/clients/settings.h"
#include "core/cluster/settings.h"
#include "core/edge/sessions/settings.h"
#include "core/flow/settings.h"
#include "core/log/settings.h"
#include "core/transit/relay/settings.h"
#include "core/transit/stream/settings.h"
#include "server/settings.h"

namespace weir::deploy {
namespace {

using setting::Declaration;
/// What is wrong with a value, or nothing if it was taken.
using Complaint = std::optional<std::string>;

/// Settings of released versions that only tuned speed, and are gone. A file that has one still opens.
constexpr std::string_view kRetired[] = {
    "client_pace_us", "edge_tick",    "events_first",         "flush_tick",     "relay_pace",
    "relay_tick",     "turn_pace_us", "socket_writer_writes", "strain_percent", "summary_policy",
};
constexpr std::string_view kAdviceOnRetired = "is no longer a setting: delete it, and tune 'linger' if you need to";

bool is_retired(std::string_view name) {
  return std::ranges::count(kRetired, name) && !std::ranges::count(setting_names(), name);
}

/// What is wrong with settings that are each within their range.
Complaint check_together(const Settings& tuning) {
  if (tuning[setting::heartbeat_timeout] < 2 * tuning[setting::heartbeat])
    return "'heartbeat_timeout' must be at least twice 'heartbeat', or healthy brokers will seem dead";
  // Heartbeats linger too, and for longer when there are many connections.
  if (tuning[setting::heartbeat_timeout] < 4 * std::min(50 * tuning[setting::linger], waits::longest))
    return "'heartbeat_timeout' must be at least 200ms, or else 200 times 'linger', or busy brokers will seem dead";
  // A session that keeps up shows that only at each checkpoint.
  if (tuning[setting::session_limit] < 2 * tuning[setting::checkpoint])
    return "'session_limit' must be at least twice 'checkpoint', or healthy sessions will seem to be behind";
  if (tuning[setting::temporary_session_limit] < 2 * tuning[setting::checkpoint])
    return "'temporary_session_limit' must be at least twice 'checkpoint', or healthy sessions will seem to be behind";
  if (tuning[setting::retention_bytes] / 8 < tuning[setting::segment_bytes])
    return "'retention_bytes' must be at least eight times 'segment_bytes', since only whole segments are freed";
  return std::nullopt;
}

struct Unit {
  std::string_view name;
  std::uint64_t size;
};
static_assert(std::is_same_v<Duration, std::chrono::nanoseconds>);
constexpr Unit kTimeUnits[] = {
    {"us", 1us / 1ns}, {"ms", 1ms / 1ns}, {"s", 1s / 1ns}, {"min", 1min / 1ns}, {"h", 1h / 1ns}};
constexpr Unit kSizeUnits[] = {{"", 1}, {"KiB", setting::kKiB}, {"MiB", setting::kMiB}, {"GiB", setting::kGiB}};
constexpr Unit kNoUnit[] = {{"", 1}};

/// The range of a time, a size or a count, as plain numbers.
struct Range {
  std::uint64_t least, most;
  std::span<const Unit> units;
  std::string_view what;

  /// Formats the amount in the largest unit that keeps it whole.
  std::string text_of(std::uint64_t amount) const {
    const Unit* best = &units.front();
    for (const Unit& unit : units)
      if (amount > 0 && amount % unit.size == 0) best = &unit;
    return fmt::format("{}{}", amount / best->size, best->name);
  }

  std::optional<std::uint64_t> parse(std::string_view text) const {
    double number = 0;
    const auto [end, failure] = std::from_chars(text.begin(), text.end(), number);
    const auto unit = std::ranges::find(units, std::string_view(end, text.end()), &Unit::name);
    if (failure != std::errc() || unit == units.end()) return std::nullopt;
    if (unit->name.empty() && number != std::floor(number)) return std::nullopt;
    number = std::round(number * unit->size);
    return number >= least && number <= most ? std::optional<std::uint64_t>(number) : std::nullopt;
  }
};

std::uint64_t amount_of(const Declaration::Value& value) {
  if (const auto* time = std::get_if<Duration>(&value)) return *time / 1ns;
  if (const auto* count = std::get_if<std::uint32_t>(&value)) return *count;
  return std::get<std::uint64_t>(value);
}

Range range_of(const Declaration& declared) {
  const std::uint64_t least = amount_of(declared.least), most = amount_of(declared.most);
  if (std::holds_alternative<Duration>(declared.least))
    return {least, most, kTimeUnits, R"(a time such as "150ms" (us, ms, s, min or h))"};
  if (std::holds_alternative<std::uint32_t>(declared.least)) return {least, most, kNoUnit, "a whole number"};
  return {least, most, kSizeUnits, R"(a size such as "16MiB" (bytes, KiB, MiB or GiB))"};
}

bool may_be_none(const Declaration& declared) { return declared.default_value == Declaration::Value(kNoTimeLimit); }

template <class Number>
Complaint take(const Declaration& declared, std::string_view text, Number& value) {
  if (text == "none" && may_be_none(declared)) {
    value = std::get<Number>(declared.default_value);
    return std::nullopt;
  }
  const Range range = range_of(declared);
  const std::optional<std::uint64_t> amount = range.parse(text);
  if (!amount) {
    return fmt::format("must be {} from {} to {}{}", range.what, range.text_of(range.least), range.text_of(range.most),
                       may_be_none(declared) ? R"(, or "none")" : "");
  }
  value = Number(*amount);
  return std::nullopt;
}

Complaint take(const Declaration&, std::string_view text, bool& value) {
  if (text != "true" && text != "false") return "must be true or false";
  value = text == "true";
  return std::nullopt;
}

Complaint take(const Declaration& declared, std::string_view text, std::string& value) {
  if (!std::ranges::count(declared.choices, text))
    return fmt::format("must be one of: {}", fmt::join(declared.choices, ", "));
  value = text;
  return std::nullopt;
}

Complaint set(Settings& tuning, std::string_view name, std::string_view text) {
  const std::vector<Declaration>& all = setting::declarations();
  const auto declared = std::ranges::find(all, name, &Declaration::name);
  if (is_retired(name)) return std::string(kAdviceOnRetired);
  if (declared == all.end()) return fmt::format("is not a setting; these are: {}", fmt::join(setting_names(), ", "));
  return std::visit([&](auto& value) { return take(*declared, text, value); }, tuning.at(declared - all.begin()));
}

/// The table's cells for the default and for the values that are allowed.
std::string default_and_values(const Declaration& declared) {
  if (const auto* flag = std::get_if<bool>(&declared.default_value)) return fmt::format("{} | true, false", *flag);
  if (const auto* choice = std::get_if<std::string>(&declared.default_value))
    return fmt::format("{} | {}", *choice, fmt::join(declared.choices, ", "));
  const Range range = range_of(declared);
  const std::string values = fmt::format("{} to {}", range.text_of(range.least), range.text_of(range.most));
  if (may_be_none(declared)) return fmt::format("none | {}, none", values);
  const std::uint64_t amount = amount_of(declared.default_value);
  return fmt::format("{} | {}", amount < range.least || amount > range.most ? "automatic" : range.text_of(amount),
                     values);
}

}  // namespace

std::vector<std::string_view> setting_names() {
  std::vector<std::string_view> names;
  for (const Declaration& declared : setting::declarations()) names.push_back(declared.name);
  std::ranges::sort(names);
  return names;
}

std::string settings_table() {
  std::vector<Declaration> all = setting::declarations();
  std::ranges::sort(all, {}, &Declaration::name);
  std::string table = "| Setting | Default | Values | What it does |\n|---|---|---|---|\n";
  for (const Declaration& declared : all)
    if (declared.audience == setting::Audience::operators)
      table += fmt::format("| `{}` | {} | {} |\n", declared.name, default_and_values(declared), declared.help);
  return table;
}

Overrides read_overrides(Table& parent) {
  Table table = parent.table("settings");
  Overrides overrides = table.scalars();
  std::erase_if(overrides, [](const auto& entry) {
    if (is_retired(entry.first)) fmt::print(stderr, "weir: '{}' is ignored, as it {}\n", entry.first, kAdviceOnRetired);
    return is_retired(entry.first);
  });
  for (Settings trial; const auto& [name, value] : overrides) {
    if (const Complaint complaint = set(trial, name, value)) table.complain(name, *complaint);
  }
  return overrides;
}

std::optional<Error> add_overrides(Overrides& overrides, const std::vector<std::string>& assignments) {
  for (const std::string& assignment : assignments) {
    const std::size_t sign = assignment.find('=');
    if (sign == assignment.npos) return Error{Code::invalid_config, "'" + assignment + "' must be NAME=VALUE"};
    overrides[assignment.substr(0, sign)] = assignment.substr(sign + 1);
  }
  const auto tuning = tuning_with(overrides);
  return tuning ? std::nullopt : std::optional(tuning.error());
}

std::string to_toml(const Overrides& overrides) {
  std::string text = overrides.empty() ? "" : "\n[settings]\n";
  for (const auto& [name, value] : overrides) text += fmt::format("{} = {}\n", name, quote(value));
  return text;
}

Result<Settings> tuning_with(const Overrides& overrides) {
  Settings tuning;
  for (const auto& [name, value] : overrides) {
    if (const Complaint complaint = set(tuning, name, value)) {
      return Error{Code::invalid_config, fmt::format("'{}' {}", name, *complaint)};
    }
  }
  if (const Complaint complaint = check_together(tuning)) return Error{Code::invalid_config, *complaint};
  return tuning;
}

std::optional<Duration> read_duration(std::string_view text, Duration least, Duration most) {
  const auto amount = Range{std::uint64_t(least / 1ns), std::uint64_t(most / 1ns), kTimeUnits}.parse(text);
  return amount ? std::optional(Duration(*amount)) : std::nullopt;
}

}  // namespace weir::deploy
