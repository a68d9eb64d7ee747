#include "gateway/stomp/options.h"

#include <charconv>

#include "protocol/event_key.h"

namespace weir::stomp {
namespace {

Error bad_option(std::string why) { return {Code::invalid_request, std::move(why)}; }

std::optional<std::uint64_t> number_up_to(std::uint64_t most, Bytes text) {
  std::uint64_t number = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  return error == std::errc() && end == text.end() && number <= most ? std::optional(number) : std::nullopt;
}

std::optional<ReplayStart> start_in(Bytes text) {
  const std::size_t colon = text.rfind(':');
  if (colon == text.npos) {
    const auto milliseconds = number_up_to(Duration::max() / 1ms, text);
    return milliseconds ? std::optional(ReplayStart{Time(std::chrono::milliseconds(*milliseconds))}) : std::nullopt;
  }
  const auto number = number_up_to(UINT64_MAX, text.substr(colon + 1));
  if (!number || colon == 0) return std::nullopt;
  return ReplayStart{.publisher = std::string(text.substr(0, colon)), .number = *number};
}

std::optional<HeaderNames> names_in(Bytes list) {
  HeaderNames names;
  for (std::size_t start = 0, end = 0; !list.empty() && start <= list.size(); start = end + 1) {
    end = std::min(list.find(',', start), list.size());
    const Bytes name = without_padding(list.substr(start, end - start));
    if (name.empty() || name.size() > kMaxAttributeNameBytes || names.size() == kMaxAttributes) return std::nullopt;
    names.emplace(name);
  }
  return names;
}

}  // namespace

Error read_connect_options(const Frame& connect, bool is_padded, StompClient& client) {
  const auto header = [&](Bytes name, Bytes absent = "") {
    const Bytes value = connect.find(name).value_or(absent);
    return is_padded ? without_padding(value) : value;
  };
  client.sequence = header("sequence");
  client.key = header("key");
  if (client.client_id.empty() && !(client.sequence.empty() && client.key.empty()))
    return bad_option("sequence and key need a client-id, which a later connection must share");
  if (client.sequence.size() > kMaxAttributeNameBytes) return bad_option("the name of the sequence header is too long");
  const auto epoch = number_up_to(UINT64_MAX, header("sequence-epoch", "0"));
  if (!epoch || (*epoch != 0 && client.sequence.empty()))
    return bad_option("sequence-epoch must be a whole number, and needs sequence");
  client.sequence_epoch = *epoch;
  const auto ttl = number_up_to(wire::kMaxKeyTtlMs, header("key-ttl", "0"));
  if (!ttl || (*ttl != 0 && client.key.empty()))
    return bad_option("key-ttl must be a number of milliseconds, and needs key");
  client.key_ttl = std::chrono::milliseconds(*ttl);
  std::optional<HeaderNames> strings = names_in(header("strings"));
  if (!strings) return bad_option("strings must be the names of some of a SEND's headers, with commas");
  client.strings = std::move(*strings);
  const auto conflate = number_up_to(1h / 1ms, header("conflate", "0"));
  if (!conflate) return bad_option("conflate must be a number of milliseconds, up to an hour");
  client.conflate = std::chrono::milliseconds(*conflate);
  const Bytes notices = header("notices", "false");
  if (notices != "true" && notices != "false") return bad_option("notices must be true or false");
  client.wants_notices = notices == "true";
  const Bytes json_bodies = header("json-bodies", client.environment.reads_json_bodies() ? "true" : "false");
  if (json_bodies != "true" && json_bodies != "false") return bad_option("json-bodies must be true or false");
  client.has_json_bodies = json_bodies == "true";
  return wire::check_key_attributes(client.key);
}

Result<SubscribeOptions> read_subscribe_options(const Frame& subscribe, bool is_durable) {
  if (subscribe.find("conflate")) return bad_option("conflate applies to a whole connection, so give it in CONNECT");
  for (const char* name : {"snapshot", "leaves"})
    if (const Bytes value = subscribe.find(name).value_or("false"); value != "true" && value != "false")
      return bad_option(std::string(name) + " must be true or false");
  SubscribeOptions options{{subscribe.find("snapshot") == "true", subscribe.find("leaves") == "true"}};
  // Its progress is kept as the IDs of acknowledged messages, and theirs are neither unique nor in order.
  if (is_durable && (options.change.snapshot || options.change.leaves))
    return bad_option("a durable subscription cannot have snapshot or leaves");
  const std::optional<Bytes> from = subscribe.find("from");
  if (!from) return options;
  if (!is_durable || subscribe.find("replace") == "true") return bad_option("from needs a new durable subscription");
  options.from = start_in(*from);
  if (!options.from) return bad_option("from must be milliseconds since 1970, or a message-id");
  options.from->or_resume = true;  // A client that reconnects sends the same headers again.
  return options;
}

}  // namespace weir::stomp
