#include "core/broker/clients/tombstone_writer.h"

#include <span>

#include "core/broker/clients/name_binding.h"
#include "protocol/directory_value.h"

namespace weir {

void TombstoneWriter::replace_binding(const std::string& name, Directory::Revision binding) {
  if (binding == 0) return;
  const std::string key = DeletedSessions::key_of(name, context_.tenants.is_secure());
  auto& waiting = waiting_[key];
  waiting.push_back({name, binding});
  if (waiting.size() == 1) submit(key);
}

void TombstoneWriter::submit(const std::string& key, DirectoryLimiter::Operation operation, std::size_t written) {
  operation.key = key;
  operation.done = [this, key, written](const Directory::Answer& answer) { on_answer(key, answer, written); };
  directory_.submit_cleanup(context_.tenants.accounts.owner_of(waiting_.at(key).front().name), std::move(operation));
}

void TombstoneWriter::on_answer(const std::string& key, const Directory::Answer& answer, std::size_t written) {
  auto& waiting = waiting_.at(key);
  if (answer.reached && answer.swapped) {
    for (const auto& [name, binding] : std::span(waiting).first(written))
      directory_.erase(context_.tenants.accounts.owner_of(name), key_of(wire::Role::subscriber, name), binding);
    waiting.erase(waiting.begin(), waiting.begin() + written);
  }
  std::optional<DeletedSessions> listed = DeletedSessions{};
  if (answer.reached && !answer.value.bytes.empty())
    listed = read_directory_value<DeletedSessions>(directory_, key, answer.value.bytes);
  if (!answer.reached || !listed || waiting.empty()) {
    waiting_.erase(key);
    return;
  }
  for (const DeletedSessions::Tombstone& tombstone : waiting) listed->add(tombstone);
  submit(key, {.expected = answer.value.revision, .bytes = encode_directory_value(*listed)}, waiting.size());
}

}  // namespace weir
