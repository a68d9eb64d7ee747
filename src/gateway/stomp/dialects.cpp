#include "gateway/stomp/dialects.h"

#include <fmt/format.h>

#include <algorithm>
#include <span>

namespace weir::stomp {
namespace {

/// Some clients send several, and then the first here counts. The last is how early versions of ActiveMQ spelled it.
constexpr Bytes kNameHeaders[] = {"activemq.subscriptionName", "durable-subscription-name", "durable-subscriber-name",
                                  "activemq.subcriptionName"};

constexpr Bytes kDurabilityHeaders[] = {"durable", "persistent", "auto-delete"};

constexpr Bytes kNoQueues = "queues are not supported: every subscriber gets every event, so use /topic/NAME";
constexpr Bytes kNoExchanges = "exchanges are not supported: use /topic/ROUTING-KEY";
constexpr Bytes kNoPrivateTopics = "temporary topics are not supported: no destination is private to a connection";
constexpr Bytes kNoScheduling = "scheduled delivery is not supported";
constexpr Bytes kNoHistory = "for earlier events, give snapshot:true, or from in a durable subscription";
constexpr Bytes kNoDropping = "a subscription never drops a message";
constexpr Bytes kNoManagement = "ActiveMQ's advisory and management destinations are not supported";
constexpr Bytes kUseSelector = "put the condition in a header named selector";
constexpr Bytes kUseName = "name a durable subscription with activemq.subscriptionName";

struct Unsupported {
  Bytes text, reason;
  Bytes harmless_value = "false";
};

/// Parts of the names of SUBSCRIBE's headers, as folded() leaves them, so that each covers many spellings.
constexpr Unsupported kSubscribeWords[] = {{"selector", kUseSelector, ""},
                                           {"filter", kUseSelector},
                                           {"durable", kUseName},
                                           {"subscriptionname", kUseName},
                                           {"nolocal", "a connection gets its own events too"},
                                           {"browse", kNoHistory},
                                           {"retroactive", kNoHistory},
                                           {"fromseq", kNoHistory},
                                           {"streamoffset", kNoHistory, "next"},
                                           {"queuename", kNoQueues},
                                           {"singleactive", kNoQueues},
                                           {"sharedsubscription", kNoQueues},
                                           {"consumergroup", kNoQueues},
                                           {"lastvalue", kNoHistory},
                                           {"xoverflow", kNoDropping},
                                           {"deliverylimit", kNoDropping},
                                           {"routingkey", kNoExchanges},
                                           {"subscriptiontype", kNoQueues, "multicast"},
                                           {"messagettl", kNoDropping},
                                           {"xexpires", kNoDropping},
                                           {"xmaxage", kNoDropping},
                                           {"xmaxlength", kNoDropping},
                                           {"deadletter", kNoDropping},
                                           {"activemq", "of ActiveMQ's options, only those that tune it are accepted"}};
/// Each has its default. Under any other spelling, another value would be ignored and so would cost messages.
constexpr std::pair<Bytes, Bytes> kHonouredOptions[] = {
    {"ack", "auto"},     {"auto-delete", "true"}, {"open", "either"}, {"persistent", "false"}, {"snapshot", "false"},
    {"leaves", "false"}, {"accept-gap", "false"}, {"from", ""},       {"conflate", "0"}};
constexpr Bytes kTuningOptions[] = {"activemqprefetchsize", "activemqdispatchasync", "activemqpriority",
                                    "activemqmaximumpendingmessagelimit", "activemqoptimizedacknowledge"};

/// Any header that these lack is refused, since it may ask for anything. They are STOMP's own, Weir's, those that some
/// clients copy from CONNECT, and those that tune a broker or ask for what a subscription is anyway.
constexpr Bytes kAcceptedHeaders[] = {"id",           "destination",   "receipt",   "replace",        "login",
                                      "passcode",     "host",          "client-id", "accept-version", "heart-beat",
                                      "session",      "exclusive",     "priority",  "x-priority",     "x-queue-type",
                                      "x-queue-mode", "transformation"};
/// Likewise, parts of the folded names of headers that tune the flow, describe the frame or identify its sender.
constexpr Bytes kAcceptedWords[] = {"prefetch",      "windowsize", "credit",    "contenttype",  "contentlength",
                                    "authorization", "token",      "apikey",    "useragent",    "trace",
                                    "spanid",        "baggage",    "requestid", "correlationid"};

/// A SEND's headers are the publisher's own attributes, so only names that can be nothing else are refused.
constexpr Bytes kSchedulingPrefixes[] = {"AMQ_SCHEDULE", "_AMQ_SCHED_", "_HQ_SCHED_"};

constexpr Unsupported kDestinationPrefixes[] = {
    {"/queue/", kNoQueues},
    {"/temp-queue/", kNoQueues},
    {"/remote-temp-queue/", kNoQueues},
    {"/reply-queue/", kNoQueues},
    {"/amq/queue/", kNoQueues},
    {"queue://", kNoQueues},
    {"temp-queue://", kNoQueues},
    {"jms.queue.", kNoQueues},
    {"jms.tempqueue.", kNoQueues},
    {"/temp-topic/", kNoPrivateTopics},
    {"/remote-temp-topic/", kNoPrivateTopics},
    {"temp-topic://", kNoPrivateTopics},
    {"jms.temptopic.", kNoPrivateTopics},
    {"/exchange/", kNoExchanges},
    {"/dsub/", "/dsub/ is not supported: subscribe to the topic, with activemq.subscriptionName"},
    {"/topic/ActiveMQ.", kNoManagement},
    {"activemq.management", kNoManagement},
    {"activemq.notifications", kNoManagement}};

/// In lower case, and without the marks that join words.
std::string folded(Bytes text) {
  std::string letters;
  for (const char letter : text) {
    if (letter == '-' || letter == '_' || letter == '.' || letter == ' ') continue;
    letters += letter >= 'A' && letter <= 'Z' ? static_cast<char>(letter - 'A' + 'a') : letter;
  }
  return letters;
}

bool says(const Frame& frame, Bytes header, Bytes word) { return folded(frame.find(header).value_or("")) == word; }

Error not_supported(Bytes header, Bytes reason) {
  constexpr std::size_t kMostBytesShown = 64;
  return {Code::invalid_request, fmt::format("{} is not supported: {}", header.substr(0, kMostBytesShown), reason)};
}

Error check_boolean(const Header& header) {
  const std::string value = folded(header.value);
  if (value.empty() || value == "true" || value == "false") return {};
  return {Code::invalid_request, fmt::format("{} must be true or false", header.name)};
}

/// Finds a header that is one of `names` in another spelling, where the frame lacks the right one.
Error check_spelling(const Frame& frame, std::span<const Bytes> names) {
  for (const Header& header : frame.headers) {
    const std::string name = folded(header.name);
    if (header.value.empty() || folded(header.value) == "false") continue;
    for (const Bytes right : names)
      if (name == folded(right) && !frame.find(right))
        return not_supported(header.name, fmt::format("spell it {}", right));
  }
  return {};
}

Error check_subscribe_header(const Header& header) {
  if (header.value.empty() || header.name == "selector" || std::ranges::count(kNameHeaders, header.name) > 0) return {};
  const std::string name = folded(header.name), value = folded(header.value);
  if (std::ranges::count(kDurabilityHeaders, header.name) > 0) return check_boolean(header);
  if (header.name == "replace" && header.value != "true" && header.value != "false")
    return {Code::invalid_request, "replace must be true or false"};
  for (const auto& [option, default_value] : kHonouredOptions) {
    if (name != folded(option)) continue;
    if (header.name == option || value == default_value) return {};
    return not_supported(header.name, fmt::format("spell it {}", option));
  }
  if (std::ranges::count(kTuningOptions, name) > 0) return {};
  const auto is_in_name = [&name](Bytes word) { return name.find(word) != std::string::npos; };
  for (const auto& [word, reason, harmless_value] : kSubscribeWords)
    if (is_in_name(word) && value != harmless_value) return not_supported(header.name, reason);
  if (std::ranges::any_of(kSubscribeWords, is_in_name, &Unsupported::text) ||
      std::ranges::any_of(kAcceptedWords, is_in_name) || std::ranges::count(kAcceptedHeaders, header.name) > 0)
    return {};
  return not_supported(header.name, "Weir knows no such header of SUBSCRIBE, so leave it out");
}

}  // namespace

std::optional<Bytes> subscription_name(const Frame& frame) {
  for (const Bytes header : kNameHeaders)
    if (const auto name = frame.find(header); name && !name->empty()) return name;
  return std::nullopt;
}

bool is_durable_by_id(const Frame& frame) {
  if (says(frame, "auto-delete", "true")) return false;
  if (says(frame, "durable", "true") || says(frame, "persistent", "true")) return true;
  return frame.command == "SUBSCRIBE" && says(frame, "auto-delete", "false");
}

Error check_connect_headers(const Frame& frame) {
  constexpr Bytes kOptions[] = {"client-id", "sequence", "sequence-epoch", "key",
                                "key-ttl",   "conflate", "notices",        "json-bodies"};
  constexpr Bytes kOfSubscribe = "give it in SUBSCRIBE", kNative = "it needs the native client";
  constexpr Unsupported kMisplaced[] = {
      {"selector", kOfSubscribe}, {"snapshot", kOfSubscribe}, {"leaves", kOfSubscribe}, {"acceptgap", kOfSubscribe},
      {"standby", kNative},       {"resumeafter", kNative},   {"advertise", kNative},   {"advertisement", kNative}};
  for (const Header& header : frame.headers) {
    const std::string name = folded(header.name), value = folded(header.value);
    for (const auto& [word, reason, harmless_value] : kMisplaced)
      if (name == word && !value.empty() && value != harmless_value)
        return not_supported(header.name + " in CONNECT", reason);
  }
  return check_spelling(frame, kOptions);
}

Error check_unsubscribe_headers(const Frame& frame) {
  for (const Header& header : frame.headers)
    if (std::ranges::count(kDurabilityHeaders, header.name) > 0)
      if (Error error = check_boolean(header); error.code != Code::ok) return error;
  if (subscription_name(frame) || is_durable_by_id(frame)) return {};
  const Error error = check_spelling(frame, kNameHeaders);
  return error.code == Code::ok ? check_spelling(frame, kDurabilityHeaders) : error;
}

Error check_subscribe_headers(const Frame& frame) {
  for (const Header& header : frame.headers)
    if (Error error = check_subscribe_header(header); error.code != Code::ok) return error;
  const bool has_name = std::ranges::any_of(kNameHeaders, [&](Bytes header) { return frame.find(header).has_value(); });
  if (has_name && !subscription_name(frame) && !is_durable_by_id(frame))
    return {Code::invalid_request, "the durable subscription's name is empty: give one, or leave the header out"};
  return {};
}

Error check_send_headers(const Frame& frame) {
  for (const Header& header : frame.headers) {
    const Bytes name = header.name, value = header.value;
    const auto starts_name = [name](Bytes prefix) { return name.starts_with(prefix); };
    if (std::ranges::any_of(kSchedulingPrefixes, starts_name) || (name == "x-delay" && value != "0"))
      return {Code::invalid_request, std::string(kNoScheduling)};
    if ((name == "retain" && value == "set") || (name == "ActiveMQ.Retain" && folded(value) == "true"))
      return not_supported(name, kNoHistory);
    if (name == "destination-type" && folded(value) == "anycast") return not_supported("ANYCAST", kNoQueues);
    // In RabbitMQ this header also subscribes to the replies.
    if (name == "reply-to" && value.starts_with("/temp-queue/"))
      return not_supported("reply-to:/temp-queue/", kNoQueues);
  }
  return {};
}

Error check_destination(Bytes destination) {
  const auto refused = [](Bytes reason) { return Error{Code::invalid_request, std::string(reason)}; };
  if (destination.empty()) return refused("the frame needs a destination header");
  for (const Unsupported& prefix : kDestinationPrefixes)
    if (destination.starts_with(prefix.text)) return refused(prefix.reason);
  if (destination.find("::") != Bytes::npos) return not_supported("ADDRESS::QUEUE", kNoQueues);
  if (destination.find(',') != Bytes::npos)
    return refused("lists of destinations are not supported: use /topic/> and a selector on destination");
  if (destination.find('=', destination.find('?')) != Bytes::npos)
    return refused("options in a destination, as in ?consumer.retroactive=true, are not supported");
  return {};
}

}  // namespace weir::stomp
