#include "tools/deploy/tuning.h"

#include <fmt/format.h>

#include <boost/pfr/core.hpp>
#include <charconv>
#include <cmath>
#include <span>
#include <variant>

#include "core/log/journal.h"
#include "protocol/frame.h"

namespace weir::deploy {
namespace {

using server::Tuning;
/// What is wrong with a value, or nothing if it was taken.
using Complaint = std::optional<std::string>;

constexpr std::uint64_t kKiB = 1 << 10, kMiB = 1 << 20, kGiB = 1 << 30;

/// The rule for a numeric setting. It requires both ends of the range, so that no setting is left unbounded.
template <class Value>
struct Ranged {
  constexpr Ranged(Value Tuning::*field, Value least, Value most) : field(field), least(least), most(most) {}

  Value Tuning::*field;
  Value least, most;
};
using Time = Ranged<Duration>;
using Size = Ranged<std::uint64_t>;
using Count = Ranged<std::uint32_t>;
/// A time, or "none".
struct TimeLimit {
  Time time;
};
struct Flag {
  bool Tuning::*field;
};
struct Choice {
  std::string Tuning::*field;
  std::span<const std::string_view> choices;
};

struct Setting {
  std::string_view name;
  std::variant<Time, TimeLimit, Size, Count, Flag, Choice> rule;
};

constexpr std::string_view kSummaryPolicies[] = {"merged", "exact", "flood"};
constexpr std::uint64_t kMaxDisk = 1024 * 1024 * kGiB;
/// The upper limit for memory settings. It is more than any machine has, and leaves room to multiply in 64 bits.
constexpr std::uint64_t kMaxMemory = 1024 * kGiB;
/// A frame between brokers may hold a few chunks and then one more entry, which may be several client frames long.
constexpr std::uint64_t kLargestChunk = wire::kMaxPeerFrameBytes / 16;

constexpr Setting kSettings[] = {
    // An idle link is closed after 5 s, unless a heartbeat says that it is wanted. Idle brokers skip every other one.
    {"heartbeat", Time(&Tuning::heartbeat, 1ms, 1s)},
    {"heartbeat_timeout", Time(&Tuning::heartbeat_timeout, 2ms, 10min)},
    // With no delay, a broker that keeps failing would be given its logs back at once each time.
    {"failback_delay", Time(&Tuning::failback_delay, 10ms, 1h)},
    {"slow_disk", Time(&Tuning::slow_disk, 10ms, 1h)},
    // Every event or change waits for some of these, and under load for up to 4.5 times as long.
    {"edge_tick", Time(&Tuning::edge_tick, 0s, 1s)},
    {"relay_tick", Time(&Tuning::relay_tick, 0s, 1s)},
    {"relay_pace", Time(&Tuning::relay_pace, 0s, 1s)},
    {"flush_tick", Time(&Tuning::flush_tick, 0s, 1s)},
    {"events_first", Time(&Tuning::events_first, 0s, 10s)},
    // Streams are trimmed only as often as both of these come round.
    {"checkpoint", Time(&Tuning::checkpoint, 1ms, 1min)},
    {"watermark_interval", Time(&Tuning::watermark_interval, 1ms, 1min)},
    {"session_limit", TimeLimit{Time(&Tuning::session_limit, 2ms, 10'000h)}},
    {"temporary_session_limit", Time(&Tuning::temporary_session_limit, 2ms, 10'000h)},
    {"retention_bytes", Size(&Tuning::retention_bytes, kMiB, kMaxDisk)},
    {"log_index_bytes", Size(&Tuning::log_index_bytes, 16 * kMiB, kMaxMemory)},
    {"summary_policy", Choice{&Tuning::summary_policy, kSummaryPolicies}},
    {"relay_fanout", Count(&Tuning::relay_fanout, 0, 100'000)},
    {"segment_bytes", Size(&Tuning::segment_bytes, kKiB, kLargestSegmentBytes)},
    {"cache_bytes", Size(&Tuning::cache_bytes, 0, kMaxMemory)},
    // This much may have to be flushed, or sent to a partner that reconnects, in one turn.
    {"unsaved_bytes", Size(&Tuning::unsaved_bytes, kKiB, kGiB)},
    {"chunk_bytes", Size(&Tuning::chunk_bytes, kKiB, kLargestChunk)},
    {"link_backlog_bytes", Size(&Tuning::link_backlog_bytes, kKiB, kMaxMemory)},
    {"client_backlog_bytes", Size(&Tuning::client_backlog_bytes, kKiB, kMaxMemory)},
    // A tenant whose connections hold twice this is disconnected, so with less it could never send the largest event.
    {"edge_backlog_bytes", Size(&Tuning::edge_backlog_bytes, kMiB, kMaxMemory)},
    {"hold_bytes", Size(&Tuning::hold_bytes, kKiB, kMaxMemory)},
    {"catch_up_buffer_bytes", Size(&Tuning::catch_up_buffer_bytes, kKiB, kMaxMemory)},
    {"replay_cache_bytes", Size(&Tuning::replay_cache_bytes, kKiB, kMaxMemory)},
    {"disk_reserve_bytes", Size(&Tuning::disk_reserve_bytes, 0, kMaxDisk)},
    {"pending_bytes", Size(&Tuning::pending_bytes, kKiB, kMaxMemory)},
    {"memory_limit", Size(&Tuning::memory_limit, 16 * kMiB, kMaxMemory)},
    {"brokers_on_host", Count(&Tuning::brokers_on_host, 1, 100'000)},
    {"matching_per_turn", Time(&Tuning::matching_per_turn, 1ms, 10s)},
    {"heavy_session_bytes", Size(&Tuning::heavy_session_bytes, kKiB, kMaxMemory)},
    {"quarantine", Time(&Tuning::quarantine, 0s, 10'000h)},
    {"crash_quarantine", TimeLimit{Time(&Tuning::crash_quarantine, 0s, 10'000h)}},
    {"max_sessions", Count(&Tuning::max_sessions, 1, 1'000'000'000)},
    {"max_publishers", Count(&Tuning::max_publishers, 1, 1'000'000'000)},
    {"stomp_bytes", Size(&Tuning::stomp_bytes, 32 * kMiB, kMaxMemory)},
    // From 100 on, a broker is never short of time.
    {"strain_percent", Count(&Tuning::strain_percent, 1, 1000)},
    {"flush_on_thread", Flag{&Tuning::flush_on_thread}},
    {"socket_writer_writes", Count(&Tuning::socket_writer_writes, 1, 1'000'000)},
    {"client_pace_us", Count(&Tuning::client_pace_us, 0, 100'000)},
    {"turn_pace_us", Count(&Tuning::turn_pace_us, 0, 100'000)},
};
// Every setting must be listed above, except `planted`, which only tests may set.
static_assert(std::size(kSettings) + 1 ==
                  boost::pfr::tuple_size_v<Settings> + boost::pfr::tuple_size_v<server::RuntimeSettings>,
              "every field of Settings and RuntimeSettings needs a line in kSettings, with its range");

/// What is wrong with settings that are each within their range.
Complaint check_together(const Tuning& tuning) {
  if (tuning.heartbeat_timeout < 2 * tuning.heartbeat)
    return "'heartbeat_timeout' must be at least twice 'heartbeat', or healthy brokers will seem dead";
  // Heartbeats wait for the next turn, which under load may be three times as far off.
  if (4us * tuning.turn_pace_us > tuning.heartbeat_timeout)
    return "'heartbeat_timeout' must be at least four times 'turn_pace_us', or busy brokers will seem dead";
  if (4us * tuning.client_pace_us > tuning.heartbeat_timeout)
    return "'heartbeat_timeout' must be at least four times 'client_pace_us', or busy brokers will seem dead to their "
           "clients";
  // A session that keeps up shows that only at each checkpoint.
  if (tuning.session_limit < 2 * tuning.checkpoint)
    return "'session_limit' must be at least twice 'checkpoint', or healthy sessions will seem to be behind";
  if (tuning.temporary_session_limit < 2 * tuning.checkpoint)
    return "'temporary_session_limit' must be at least twice 'checkpoint', or healthy sessions will seem to be behind";
  if (tuning.retention_bytes / 8 < tuning.segment_bytes)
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
constexpr Unit kSizeUnits[] = {{"", 1}, {"KiB", kKiB}, {"MiB", kMiB}, {"GiB", kGiB}};
constexpr Unit kNoUnit[] = {{"", 1}};

/// A Ranged rule as plain numbers.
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

Range range_of(const Time& rule) {
  return {static_cast<std::uint64_t>(rule.least / 1ns), static_cast<std::uint64_t>(rule.most / 1ns), kTimeUnits,
          R"(a time such as "150ms" (us, ms, s, min or h))"};
}
Range range_of(const Size& rule) {
  return {rule.least, rule.most, kSizeUnits, R"(a size such as "16MiB" (bytes, KiB, MiB or GiB))"};
}
Range range_of(const Count& rule) { return {rule.least, rule.most, kNoUnit, "a whole number"}; }

template <class Value>
Complaint take(const Ranged<Value>& rule, Tuning& tuning, std::string_view text) {
  const Range range = range_of(rule);
  const std::optional<std::uint64_t> amount = range.parse(text);
  if (!amount)
    return fmt::format("must be {} from {} to {}", range.what, range.text_of(range.least), range.text_of(range.most));
  tuning.*rule.field = Value(*amount);
  return std::nullopt;
}

Complaint take(const TimeLimit& rule, Tuning& tuning, std::string_view text) {
  if (text == "none") {
    tuning.*rule.time.field = kNoTimeLimit;
    return std::nullopt;
  }
  const Complaint complaint = take(rule.time, tuning, text);
  return complaint ? Complaint(*complaint + R"(, or "none")") : std::nullopt;
}

Complaint take(const Flag& rule, Tuning& tuning, std::string_view text) {
  if (text != "true" && text != "false") return "must be true or false";
  tuning.*rule.field = text == "true";
  return std::nullopt;
}

Complaint take(const Choice& rule, Tuning& tuning, std::string_view text) {
  if (!std::ranges::count(rule.choices, text)) return fmt::format("must be one of: {}", fmt::join(rule.choices, ", "));
  tuning.*rule.field = text;
  return std::nullopt;
}

Complaint set(Tuning& tuning, std::string_view name, std::string_view value) {
  const auto setting = std::ranges::find(kSettings, name, &Setting::name);
  if (setting == std::end(kSettings))
    return fmt::format("is not a setting; these are: {}", fmt::join(setting_names(), ", "));
  return std::visit([&](const auto& rule) { return take(rule, tuning, value); }, setting->rule);
}

}  // namespace

std::vector<std::string_view> setting_names() {
  std::vector<std::string_view> names;
  for (const Setting& setting : kSettings) names.push_back(setting.name);
  std::ranges::sort(names);
  return names;
}

Overrides read_overrides(Table& parent) {
  Table table = parent.table("settings");
  Overrides overrides = table.scalars();
  for (Tuning trial; const auto& [name, value] : overrides) {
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

Result<Tuning> tuning_with(const Overrides& overrides) {
  Tuning tuning;
  for (const auto& [name, value] : overrides) {
    if (const Complaint complaint = set(tuning, name, value)) {
      return Error{Code::invalid_config, fmt::format("'{}' {}", name, *complaint)};
    }
  }
  if (const Complaint complaint = check_together(tuning)) return Error{Code::invalid_config, *complaint};
  return tuning;
}

}  // namespace weir::deploy
