#pragma once

// Settings by name, as a [settings] table or `--set NAME=VALUE` gives them.

#include "server/config.h"
#include "tools/deploy/table.h"

namespace weir::deploy {

/// Names and values that have been checked.
using Overrides = std::map<std::string, std::string>;

/// Reads the table called "settings" in `parent`.
Overrides read_overrides(Table& parent);
/// Each assignment is NAME=VALUE.
[[nodiscard]] std::optional<Error> add_overrides(Overrides& overrides, const std::vector<std::string>& assignments);
std::string to_toml(const Overrides& overrides);

/// The defaults with these overrides, unless they contradict each other.
Result<Settings> tuning_with(const Overrides& overrides);

/// Reads a time as a setting would be, such as "200ms".
std::optional<Duration> read_duration(std::string_view text, Duration least, Duration most);

std::vector<std::string_view> setting_names();
/// The table of docs/settings.md.
std::string settings_table();

}  // namespace weir::deploy
