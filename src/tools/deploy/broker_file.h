#pragma once

// One broker's configuration file, and the founders' file that several may share. docs/settings.md describes both.

#include "tools/deploy/tuning.h"

namespace weir::deploy {

inline constexpr std::uint16_t kHighestBasePort = 65'500;
/// The list of brokers is one value in etcd, which takes 1.5 MiB at most.
inline constexpr std::uint32_t kMaxBrokers = 5000, kMaxSites = 64;
/// A set of lanes is one 64-bit word.
inline constexpr std::uint32_t kMaxStreams = 1024, kMaxLanes = 64;

/// Paths in the file are relative to its folder. `assignments` (NAME=VALUE) override its settings.
Result<server::Config> read_broker_file(const std::filesystem::path& file,
                                        const std::vector<std::string>& assignments = {});

/// A name may have only letters, digits, '-' and '_', since names end up in paths and in etcd's keys.
std::string read_name(Table& table, const std::string& key, std::string otherwise = "");

/// Reads the table called "shape" in `parent`, with defaults that suit a cluster of this size. It records an error if
/// the cluster is too large.
/// Whether it can be a name or an IP address in a certificate.
bool is_host(std::string_view text);
/// Takes HOST:PORT, which is a value of the table's key "advertise".
std::optional<os::Address> read_advertised(Table& table, const std::string& text);

Shape read_shape(Table& parent, std::uint32_t brokers, std::uint32_t sites);
std::string to_toml(const Shape& shape);

}  // namespace weir::deploy
