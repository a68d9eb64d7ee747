#include "tools/etcd_launcher/former_sessions.h"

#include <fmt/core.h>

#include "core/broker/clients/name_binding.h"
#include "core/cluster/membership.h"
#include "protocol/directory_value.h"

namespace weir::launcher {
namespace {

using directory::kLowestRevision;
using directory::prefix_of;
using directory::Root;

constexpr const char* kReceiptKey = "sessions-restored";

std::uint64_t generation_in(const FormerSessions::Present& present) {
  return decode_directory_value<Root>(present.root).value_or(Root{}).generation;
}

}  // namespace

bool FormerSessions::needs(std::string_view prefix, std::string_view key) {
  if (!key.starts_with(prefix)) return false;
  key.remove_prefix(prefix.size());
  if (key.starts_with(kGenerationKeys)) key.remove_prefix(key.find('/') + 1);
  return key == Root::kKey || key.starts_with(kSessionKeys);
}

std::optional<FormerSessions> FormerSessions::of(const std::string& prefix, const KeyValues& keys) {
  const auto stored_root = keys.find(prefix + Root::kKey);
  const auto root = stored_root == keys.end() ? std::nullopt : decode_directory_value<Root>(stored_root->second);
  if (!root) return std::nullopt;
  FormerSessions former;
  former.prefix_ = prefix;
  former.cluster_ = root->cluster;
  former.generation_ = root->is_complete ? root->generation : root->generation - 1;

  const std::string of_generation = prefix + prefix_of(former.generation_);
  const std::string of_sessions = of_generation + std::string(kSessionKeys);
  for (const auto& [key, stored] : keys) {
    if (!key.starts_with(of_sessions)) continue;
    std::string binding = directory::value_from(former.generation_, {stored, kLowestRevision}).bytes;
    // A binding that cannot be read would keep its name from ever being opened.
    if (decode_directory_value<NameBinding>(binding))
      former.bindings_[key.substr(of_generation.size())] = std::move(binding);
  }
  if (former.bindings_.empty()) return std::nullopt;
  return former;
}

std::string FormerSessions::generation_key() const { return prefix_ + prefix_of(generation_) + Membership::kKey; }

std::string FormerSessions::receipt_key() const { return prefix_ + prefix_of(generation_) + kReceiptKey; }

FormerSessions::Step FormerSessions::consider(const Present& present) const {
  if (present.root.empty()) return Step::await_root;
  const std::optional<Root> root = decode_directory_value<Root>(present.root);
  if (!root || root->cluster != cluster_ || root->generation <= generation_ || present.has_generation)
    return Step::discard;
  if (root->is_complete && present.has_receipt) return Step::discard;
  if (restored_in_ != root->generation) return Step::restore;
  return present.has_receipt ? Step::await_rebuild : Step::write_receipt;
}

KeyValues FormerSessions::bindings_for(const Present& present) const {
  const std::string of_generation = prefix_ + prefix_of(generation_in(present));
  KeyValues stored;
  for (const auto& [key, binding] : bindings_)
    stored[of_generation + key] = directory::stored_as_restored({binding, kLowestRevision});
  return stored;
}

std::string FormerSessions::recency(std::uint64_t last_revision) const {
  return fmt::format("{:020} {:020}", generation_, last_revision);
}

bool FormerSessions::may_displace(const Present& present) {
  return !decode_directory_value<Root>(present.root).value_or(Root{.is_complete = true}).is_complete;
}

void FormerSessions::note_restored(const Present& present) { restored_in_ = generation_in(present); }

}  // namespace weir::launcher
