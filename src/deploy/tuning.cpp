#include "deploy/tuning.h"

#include <fmt/format.h>

#include <charconv>
#include <cmath>
#include <functional>
#include <span>

namespace weir::deploy {
namespace {

using server::Tuning;
/// What is wrong with a value, or nothing if it was taken.
using Complaint = std::optional<std::string>;
using Setter = std::function<Complaint(Tuning&, std::string_view value)>;

struct Unit {
  std::string_view name;
  double size;
};
constexpr Unit kTimeUnits[] = {{"us", 1e3}, {"ms", 1e6}, {"s", 1e9}, {"min", 60e9}, {"h", 3600e9}};
constexpr Unit kSizeUnits[] = {{"", 1}, {"KiB", 1 << 10}, {"MiB", 1 << 20}, {"GiB", 1 << 30}};
constexpr Unit kNoUnit[] = {{"", 1}};

std::optional<std::uint64_t> quantity(std::string_view text, std::span<const Unit> units, double least, double most) {
  double number = 0;
  const auto [end, failure] = std::from_chars(text.begin(), text.end(), number);
  const auto unit = std::ranges::find(units, std::string_view(end, text.end()), &Unit::name);
  if (failure != std::errc() || unit == units.end()) return std::nullopt;
  if (unit->name.empty() && number != std::floor(number)) return std::nullopt;
  number = std::round(number * unit->size);
  return number >= least && number <= most ? std::optional<std::uint64_t>(number) : std::nullopt;
}

Setter time(Duration Tuning::*field, Duration least = 0s) {
  return [=](Tuning& tuning, std::string_view text) -> Complaint {
    const auto nanoseconds = quantity(text, kTimeUnits, least / 1ns, 10'000h / 1ns);
    if (nanoseconds) return tuning.*field = 1ns * *nanoseconds, std::nullopt;
    return fmt::format(R"(must be a time such as "150ms" (us, ms, s, min or h), from {}ms to 10000h)", least / 1ms);
  };
}

Setter time_limit(Duration Tuning::*field) {
  return [=](Tuning& tuning, std::string_view text) -> Complaint {
    if (text == "none") {
      tuning.*field = kNoTimeLimit;
      return std::nullopt;
    }
    const Complaint complaint = time(field, 1ms)(tuning, text);
    return complaint ? Complaint(*complaint + R"(, or "none")") : std::nullopt;
  };
}

Setter size(std::uint64_t Tuning::*field, std::uint64_t least = 1024) {
  return [=](Tuning& tuning, std::string_view text) -> Complaint {
    if (const auto bytes = quantity(text, kSizeUnits, least, 1e15)) return tuning.*field = *bytes, std::nullopt;
    return fmt::format(R"(must be a size such as "16MiB" (bytes, KiB, MiB or GiB), of {} bytes or more)", least);
  };
}

Setter count(std::uint32_t Tuning::*field, std::uint32_t least, std::uint32_t most) {
  return [=](Tuning& tuning, std::string_view text) -> Complaint {
    if (const auto number = quantity(text, kNoUnit, least, most)) return tuning.*field = *number, std::nullopt;
    return fmt::format("must be a whole number from {} to {}", least, most);
  };
}

Setter yes_or_no(bool Tuning::*field) {
  return [=](Tuning& tuning, std::string_view text) -> Complaint {
    if (text == "true" || text == "false") return tuning.*field = text == "true", std::nullopt;
    return "must be true or false";
  };
}

Setter one_of(std::string Tuning::*field, std::vector<std::string_view> choices) {
  return [=](Tuning& tuning, std::string_view text) -> Complaint {
    if (std::ranges::count(choices, text)) return tuning.*field = text, std::nullopt;
    return fmt::format("must be one of: {}", fmt::join(choices, ", "));
  };
}

const std::map<std::string_view, Setter>& setters() {
  static const std::map<std::string_view, Setter> kSetters{
      {"heartbeat", time(&Tuning::heartbeat, 1ms)},
      {"silence", time(&Tuning::silence, 1ms)},
      {"settle", time(&Tuning::settle)},
      {"edge_tick", time(&Tuning::edge_tick)},
      {"relay_tick", time(&Tuning::relay_tick)},
      {"relay_pace", time(&Tuning::relay_pace, 0ms)},
      {"events_first", time(&Tuning::events_first, 0ms)},
      {"strain_percent", count(&Tuning::strain_percent, 1, 1000)},
      {"flush_tick", time(&Tuning::flush_tick)},
      {"checkpoint", time(&Tuning::checkpoint, 1ms)},
      {"floor_tick", time(&Tuning::floor_tick, 1ms)},
      {"session_limit", time_limit(&Tuning::session_limit)},
      {"temporary_session_limit", time(&Tuning::temporary_session_limit, 1ms)},
      {"when_full", one_of(&Tuning::when_full, {"end-sessions", "refuse-publishes"})},
      {"retention_bytes", size(&Tuning::retention_bytes, 1 << 20)},
      {"log_index_bytes", size(&Tuning::log_index_bytes, 16 << 20)},
      {"flushes_before_delivery", count(&Tuning::flushes_before_delivery, 0, 2)},
      {"acknowledge_before_flush", yes_or_no(&Tuning::acknowledge_before_flush)},
      {"summary_policy", one_of(&Tuning::summary_policy, {"merged", "exact", "flood"})},
      {"relay_fanout", count(&Tuning::relay_fanout, 0, 100'000)},
      {"segment_bytes", size(&Tuning::segment_bytes)},
      {"cache_bytes", size(&Tuning::cache_bytes, 0)},
      {"unsaved_bytes", size(&Tuning::unsaved_bytes)},
      {"chunk_bytes", size(&Tuning::chunk_bytes)},
      {"link_backlog_bytes", size(&Tuning::link_backlog_bytes)},
      {"client_backlog_bytes", size(&Tuning::client_backlog_bytes)},
      {"edge_backlog_bytes", size(&Tuning::edge_backlog_bytes)},
      {"hold_bytes", size(&Tuning::hold_bytes)},
      {"recording_bytes", size(&Tuning::recording_bytes)},
      {"replay_cache_bytes", size(&Tuning::replay_cache_bytes)},
      {"disk_reserve_bytes", size(&Tuning::disk_reserve_bytes, 0)},
      {"pending_bytes", size(&Tuning::pending_bytes)},
      {"memory_limit", size(&Tuning::memory_limit, 16 << 20)},
      {"brokers_on_host", count(&Tuning::brokers_on_host, 1, 100'000)},
      {"matching_per_turn", time(&Tuning::matching_per_turn, 1ms)},
      {"heavy_session_bytes", size(&Tuning::heavy_session_bytes)},
      {"quarantine", time(&Tuning::quarantine)},
      {"most_sessions", count(&Tuning::most_sessions, 1, 1'000'000'000)},
      {"most_publishers", count(&Tuning::most_publishers, 1, 1'000'000'000)},
      {"stomp_bytes", size(&Tuning::stomp_bytes, 32 << 20)},
      {"flush_on_thread", yes_or_no(&Tuning::flush_on_thread)},
      {"courier_writes", count(&Tuning::courier_writes, 1, 1'000'000)},
      {"client_pace_us", count(&Tuning::client_pace_us, 0, 100'000)},
      {"turn_pace_us", count(&Tuning::turn_pace_us, 0, 100'000)},
  };
  return kSetters;
}

Complaint set(Tuning& tuning, std::string_view name, std::string_view value) {
  const auto setter = setters().find(name);
  if (setter == setters().end())
    return fmt::format("is not a setting; these are: {}", fmt::join(setting_names(), ", "));
  return setter->second(tuning, value);
}

}  // namespace

std::vector<std::string_view> setting_names() {
  std::vector<std::string_view> names;
  for (const auto& [name, setter] : setters()) names.push_back(name);
  return names;
}

Overrides read_overrides(Table& parent) {
  Table table = parent.table("settings");
  const Overrides overrides = table.scalars();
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
  if (tuning.silence < 2 * tuning.heartbeat) {
    return Error{Code::invalid_config,
                 "'silence' must be at least twice 'heartbeat', or healthy brokers will seem dead"};
  }
  if (tuning.retention_bytes / 8 < tuning.segment_bytes) {
    return Error{Code::invalid_config,
                 "'retention_bytes' must be at least eight times 'segment_bytes', since only whole segments are freed"};
  }
  return tuning;
}

}  // namespace weir::deploy
