#pragma once

#include <string_view>

namespace weir {

/// The prefixes of the directory's keys for name bindings. These are the only keys that a client can cause to be
/// created without bound.
inline constexpr std::string_view kSessionKeys = "sessions/", kPublisherKeys = "publishers/";
/// Each broker has one key with this prefix, which it writes in order to get a rank for a client.
inline constexpr std::string_view kRankKeys = "ranks/";
/// Each tenant has a few keys with this prefix, which list the sessions that were last deleted by a request with a
/// rank.
inline constexpr std::string_view kDeletedRankKeys = "deleted-ranks/";
/// Earlier builds wrote a few with this prefix too, which list a tenant's last deleted sessions.
inline constexpr std::string_view kDeletedSessionKeys = "sessions-deleted/";

/// The prefixes of the keys for the placements of streams and of session groups.
inline constexpr std::string_view kStreamKeys = "streams/", kGroupKeys = "groups/";

/// Once etcd has been rebuilt, each log has a key with this prefix, which says that its names have been put back.
inline constexpr std::string_view kListedKeys = "listed/";

/// Each broker has one key with this prefix, which says how far the logs that it leads are saved.
inline constexpr std::string_view kSavedMarkKeys = "saved/";

/// Each broker has one key with this prefix, which names its latest process.
inline constexpr std::string_view kHolderKeys = "holders/";

/// The prefix of the keys for tenants' records.
inline constexpr std::string_view kTenantKeys = "tenants/";

/// Once etcd has been rebuilt, every key in it begins with this, the number of its generation and a slash.
inline constexpr std::string_view kGenerationKeys = "generation-";

/// Whether a key in the Store, of any generation, is written for a client's name.
constexpr bool is_name_key(std::string_view key) {
  if (key.starts_with(kGenerationKeys)) key.remove_prefix(key.find('/') + 1);
  return key.starts_with(kSessionKeys) || key.starts_with(kPublisherKeys) || key.starts_with(kDeletedRankKeys) ||
         key.starts_with(kDeletedSessionKeys);
}

}  // namespace weir
