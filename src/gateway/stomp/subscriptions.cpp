#include "gateway/stomp/subscriptions.h"

#include <fmt/format.h>

#include "gateway/stomp/attributes.h"
#include "gateway/stomp/dialects.h"
#include "gateway/stomp/limits.h"
#include "gateway/stomp/options.h"
#include "gateway/stomp/selector.h"

namespace weir::stomp {
namespace {

Error refusal(std::string why) { return {Code::invalid_request, std::move(why)}; }

Result<AckMode> ack_mode(const Frame& frame) {
  const Bytes mode = frame.find("ack").value_or("auto");
  if (mode == "auto") return AckMode::automatic;
  if (mode == "client") return AckMode::cumulative;
  if (mode == "client-individual") return AckMode::individual;
  return refusal("ack must be auto, client or client-individual");
}

Result<OpenMode> open_mode(const Frame& frame, bool is_durable) {
  const Bytes mode = frame.find("open").value_or("either");
  if (mode == "either") return OpenMode::either;
  if (mode != "create" && mode != "resume") return refusal("open must be create, resume or either");
  if (!is_durable) return refusal("only a durable subscription can have an open header");
  return mode == "create" ? OpenMode::create : OpenMode::resume;
}

/// In version 1.0 the id may be left out, and the destination then serves as one.
std::optional<Bytes> id_in(const Frame& frame, Version version) {
  const auto id = frame.find("id");
  return version == Version::v1_0 && id.value_or("").empty() ? frame.find(kDestination) : id;
}

/// The header by which an ACK names its message. Before version 1.2 an `id` may be anything, such as an attribute that
/// the client has copied from the message, so it counts only if it is our `ack` header.
std::optional<Bytes> acknowledged_in(const Frame& frame, Version version) {
  const auto id = frame.find("id"), message_id = frame.find("message-id");
  return id && (version == Version::v1_2 || id->starts_with(message_id.value_or(""))) ? id : message_id;
}

}  // namespace

std::string name_part(Bytes text) {
  std::string part;
  for (const unsigned char letter : text) {
    const bool is_plain = letter > ' ' && letter < '~' && letter != '%' && letter != ':' && letter != '/';
    part += is_plain ? std::string(1, letter) : fmt::format("%{:02X}", letter);
  }
  return part;
}

Result<Step> Subscriptions::subscribe(const Frame& frame, const Receipt& receipt) {
  const auto id = id_in(frame, client_.version);
  if (!id) return refusal("SUBSCRIBE needs an id header");
  if (client_.environment.are_buffers_full() && are_changing()) return Step::wait;
  if (const auto found = live_.find(*id); found != live_.end()) return replace(found->second, frame, receipt);
  if (live_.size() == kMostSubscriptions)
    return Error{Code::quota_exceeded, fmt::format("a connection may have {} subscriptions", kMostSubscriptions)};

  const auto name = durable_name(frame);
  if (!name) return name.error();
  SessionAdapter* adapter = find(*name);
  if (adapter && (adapter->is_detaching() || !adapter->has_room())) return Step::wait;
  if (!adapter && !name->empty() && awaits_room_for_durable()) return Step::wait;
  if (adapter && adapter->is_durable())
    return Error{Code::duplicate_subscription, "that durable subscription is already in use on this connection"};

  const auto ack = ack_mode(frame);
  if (!ack) return ack.error();
  const auto mode = open_mode(frame, !name->empty());
  if (!mode) return mode.error();
  const Bytes accept_gap = frame.find("accept-gap").value_or("false");
  if (accept_gap != "true" && accept_gap != "false") return refusal("accept-gap must be true or false");
  const auto options = read_subscribe_options(frame, !name->empty());
  if (!options) return options.error();
  const Bytes destination = frame.find(kDestination).value_or("");
  const auto filter = filter_for(destination, frame.find("selector").value_or(""));
  if (!filter) return filter.error();
  Subscription subscription{std::string(*id), std::string(destination), *ack};
  if (*ack != AckMode::automatic) mark_acks(subscription, !name->empty());
  if (Error error = client_.environment.check_room_to_keep(subscription.bytes()); error.code != Code::ok) return error;
  if (!adapter) {
    const auto from = *mode == OpenMode::resume ? std::nullopt : options->from;
    const auto opened = open(*name, name->empty() ? AckMode::automatic : *ack, {*mode, accept_gap == "true", from});
    if (!opened) return opened.error();
    adapter = *opened;
  }
  live_.emplace(*id, SubscriptionRef{adapter, adapter->subscribe(subscription, *filter, receipt, options->change)});
  return Step::done;
}

bool Subscriptions::open_early(const Frame& frame, const Receipt& receipt) {
  if (early_.size() == kMostOpeningEarly || std::exchange(tried_early_, receipt.frame) == receipt.frame) return false;
  const auto name = durable_name(frame);
  if (!name || name->empty() || find(*name)) return false;
  // A refusal is made again in its turn.
  if (const Result<Step> step = subscribe(frame, receipt); !step || *step == Step::wait) return false;
  early_.emplace(receipt.frame, adapters_.back().get()).first->second->hold_answer(true);
  return true;
}

/// Makes sure that an ACK for any other subscription, even an earlier one with the same id, cannot be taken for one of
/// this. Clients use `message-id` to drop repeats too, so that is changed only where nothing else would do.
void Subscriptions::mark_acks(Subscription& subscription, bool is_durable) {
  constexpr std::size_t kMostIdsRemembered = 256;
  const std::size_t hash = std::hash<std::string>()(subscription.id);
  const bool may_be_reused =
      ids_with_acks_.size() == kMostIdsRemembered || std::ranges::count(ids_with_acks_, hash) > 0;
  if (!may_be_reused) ids_with_acks_.push_back(hash);

  if (!first_with_acks_) first_with_acks_ = subscription.id;
  have_several_acks_ |= *first_with_acks_ != subscription.id;
  subscription.has_own_message_ids = client_.version == Version::v1_0 && *first_with_acks_ != subscription.id;
  if (ids_given_up_ == 0) return;
  if (client_.version != Version::v1_2) {
    if (!may_be_reused || !is_durable) return;
    subscription.has_own_message_ids = true;
  }
  subscription.ack_mark = fmt::format("#{}", ids_given_up_);
}

Result<Step> Subscriptions::replace(SubscriptionRef ref, const Frame& frame, const Receipt& receipt) {
  if (frame.find("replace") != "true")
    return Error{Code::duplicate_subscription, "that id is in use; to change its subscription add replace:true"};
  const Subscription& current = ref.adapter->subscription(ref.number);
  const auto name = durable_name(frame);
  const auto ack = ack_mode(frame);
  if (!name || !ack || (!name->empty() && *name != ref.adapter->name()) || (frame.find("ack") && *ack != current.ack))
    return refusal("replace:true can change only the destination and the selector");
  if (!ref.adapter->has_room()) {
    // The ACKs that would make room are behind this frame, so waiting would never end.
    if (ref.adapter->awaits_acks())
      return Error{Code::quota_exceeded, "too many changes of this subscription are waiting for its ACKs"};
    return Step::wait;
  }
  const auto options = read_subscribe_options(frame, ref.adapter->is_durable());
  if (!options) return options.error();
  const Bytes destination = frame.find(kDestination).value_or(current.destination);
  const auto filter = filter_for(destination, frame.find("selector").value_or(""));
  if (!filter) return filter.error();
  if (destination.size() > current.destination.size()) {
    const Error error = client_.environment.check_room_to_keep(destination.size() - current.destination.size());
    if (error.code != Code::ok) return error;
  }
  ref.adapter->replace(ref.number, std::string(destination), *filter, receipt, options->change);
  return Step::done;
}

Result<Step> Subscriptions::unsubscribe(const Frame& frame, const Receipt& receipt) {
  const auto name = durable_name(frame);
  if (!name) return name.error();
  if (!name->empty()) {
    const auto id = id_in(frame, client_.version);
    if (const auto found = id ? live_.find(*id) : live_.end();
        found != live_.end() && found->second.adapter->name() != *name)
      return refusal("the subscription with that id does not have that durable name");
    return erase(*name, receipt);
  }

  // The search reads every subscription, so a run of such frames must not be handled in one turn.
  if (names_only_a_destination(frame) && are_changing()) return Step::wait;
  const auto id = id_to_unsubscribe(frame);
  if (!id) return id.error();
  const auto found = live_.find(*id);
  const auto [adapter, number] = found->second;
  if (!adapter->is_durable() && !adapter->has_room()) return Step::wait;
  ids_given_up_ += adapter->subscription(number).ack != AckMode::automatic;
  if (adapter->is_durable()) {
    adapter->detach(receipt, static_cast<bool>(receipt));
  } else {
    adapter->unsubscribe(number, receipt);
  }
  live_.erase(found);
  return Step::done;
}

/// In version 1.0 an UNSUBSCRIBE may give the destination even if the subscription has an id.
bool Subscriptions::names_only_a_destination(const Frame& frame) const {
  const auto id = id_in(frame, client_.version);
  return id && id != frame.find("id") && !live_.contains(*id);
}

Result<std::string> Subscriptions::id_to_unsubscribe(const Frame& frame) const {
  std::optional<Bytes> id = id_in(frame, client_.version);
  if (names_only_a_destination(frame)) {
    const auto destination = std::exchange(id, std::nullopt);
    for (const auto& [its_id, ref] : live_) {
      if (ref.adapter->subscription(ref.number).destination != destination) continue;
      if (id) return refusal("several subscriptions have that destination, so UNSUBSCRIBE needs an id header");
      id = its_id;
    }
  }
  if (id && live_.contains(*id)) return std::string(*id);
  return Error{Code::unknown_subscription, "no subscription on this connection has that id"};
}

Result<Step> Subscriptions::erase(const std::string& name, const Receipt& receipt) {
  SessionAdapter* const present = find(name);
  if (present && (present->is_detaching() || (present->is_changing() && present->owes_receipts()))) return Step::wait;
  if (!present && awaits_room_for_durable()) return Step::wait;
  const Result<SessionAdapter*> adapter = present ? present : open(name, AckMode::automatic);
  if (!adapter) return adapter.error();
  ids_given_up_ += present != nullptr;
  forget(**adapter);
  (*adapter)->erase(receipt);
  return Step::done;
}

Result<Step> Subscriptions::acknowledge(const Frame& frame, const Receipt& receipt) {
  // Version 1.2 repeats our `ack` header, which is the two headers of 1.1 joined by a space. In version 1.0 a
  // `message-id` may have that form too.
  std::optional<Bytes> message_id, id = frame.find("subscription");
  if (const auto joined = acknowledged_in(frame, client_.version)) {
    const std::size_t space = joined->find(' ');
    message_id = joined->substr(0, space);
    if (space != Bytes::npos) id = joined->substr(space + 1);
  }
  if (!message_id) return refusal("ACK needs an id header, with the value of a message's ack header");
  if (!id && have_several_acks_ && client_.version != Version::v1_0)
    return refusal("this ACK does not say which subscription it is for");
  if (!id) id = first_with_acks_;
  if (const auto found = id ? live_.find(*id) : live_.end(); found != live_.end()) {
    const auto [adapter, number] = found->second;
    // An `ack` header with another mark is that of an earlier subscription, and acknowledges nothing.
    const bool repeats_ack_header = frame.find("id").value_or("").find(' ') != Bytes::npos;
    const Subscription& subscription = adapter->subscription(number);
    const Bytes mark = repeats_ack_header || subscription.has_own_message_ids ? Bytes(subscription.ack_mark) : Bytes();
    if (message_id->ends_with(mark))
      adapter->acknowledge(std::string(message_id->substr(0, message_id->size() - mark.size())), receipt);
  }
  return Step::done;
}

void Subscriptions::detach_all(bool is_listening) {
  live_.clear();
  for (const auto& adapter : adapters_) adapter->detach({}, is_listening);
}

void Subscriptions::abandon_all() {
  live_.clear();
  early_.clear();
  adapters_.clear();
}

Instant Subscriptions::advance(Instant now) {
  Instant due = kNever;
  const std::uint64_t written = client_.transport.written();
  adapters_.remove_if([&](const auto& adapter) {
    const Instant wanted = adapter->advance(now);
    if (adapter->is_over()) {
      forget(*adapter);
    } else {
      due = std::min(due, wanted);
    }
    return adapter->is_over();
  });
  // The adapters share the room in the connection's output, so they take turns to go first.
  if (client_.transport.written() != written && !adapters_.empty())
    adapters_.splice(adapters_.end(), adapters_, adapters_.begin());
  release_early_ones();
  return due;
}

void Subscriptions::release_early_ones() {
  while (!early_.empty() && early_.begin()->first <= first_unanswered()) {
    early_.extract(early_.begin()).mapped()->hold_answer(false);
    client_.environment.wake();
  }
}

bool Subscriptions::are_changing() const { return std::ranges::any_of(adapters_, &SessionAdapter::is_changing); }

bool Subscriptions::expect_acks() const { return std::ranges::any_of(adapters_, &SessionAdapter::expects_acks); }

FrameNumber Subscriptions::first_unanswered(const Frame* next) const {
  const SessionAdapter* const same = next ? adapter_for(*next) : nullptr;
  FrameNumber first = kNoFrame;
  for (const auto& adapter : adapters_)
    if (adapter.get() != same) first = std::min(first, adapter->first_unanswered());
  return first;
}

bool Subscriptions::await_reader() const { return std::ranges::any_of(adapters_, &SessionAdapter::awaits_reader); }

bool Subscriptions::are_unfinished() const {
  return std::ranges::any_of(adapters_,
                             [](const auto& adapter) { return adapter->is_durable() || adapter->owes_receipts(); });
}

Result<std::string> Subscriptions::durable_name(const Frame& frame) const {
  const auto given = subscription_name(frame);
  const auto name = !given && is_durable_by_id(frame) ? id_in(frame, client_.version) : given;
  if (!name) return std::string();
  std::string session = fmt::format("stomp:{}:{}", name_part(client_.client_id), name_part(*name));
  // A client may repeat `durable:true` in the UNSUBSCRIBE of a subscription that is not named by its id.
  const auto found = !given && frame.command == "UNSUBSCRIBE" ? live_.find(*name) : live_.end();
  if (found != live_.end() && found->second.adapter->name() != session) return std::string();
  if (client_.client_id.empty()) return refusal("a durable subscription needs a client-id header in CONNECT");
  return session;
}

bool Subscriptions::has_most_durables() const { return adapters_.size() - (find("") != nullptr) >= kMostDurables; }

/// One that the client has left still takes its room until it has closed, but is no reason to refuse another.
bool Subscriptions::awaits_room_for_durable() const {
  return has_most_durables() && std::ranges::any_of(adapters_, &SessionAdapter::is_detaching);
}

Result<SessionAdapter*> Subscriptions::open(const std::string& name, AckMode ack, SessionAdapter::Opening opening) {
  if (!name.empty() && has_most_durables())
    return Error{Code::quota_exceeded, fmt::format("a connection may have {} durable subscriptions", kMostDurables)};
  auto adapter = SessionAdapter::open(client_, name, ack, opening);
  if (!adapter) return adapter.error();
  return adapters_.emplace_back(std::move(*adapter)).get();
}

SessionAdapter* Subscriptions::find(const std::string& name) const {
  const auto found = std::ranges::find(adapters_, name, &SessionAdapter::name);
  return found == adapters_.end() ? nullptr : found->get();
}

/// Returns the adapter that a SUBSCRIBE or UNSUBSCRIBE will go to, if it exists already.
SessionAdapter* Subscriptions::adapter_for(const Frame& frame) const {
  const auto name = durable_name(frame);
  if (!name) return nullptr;
  const auto id = id_in(frame, client_.version);
  const auto found = id && name->empty() ? live_.find(*id) : live_.end();
  return found == live_.end() ? find(*name) : found->second.adapter;
}

void Subscriptions::forget(const SessionAdapter& adapter) {
  std::erase_if(live_, [&](const auto& entry) { return entry.second.adapter == &adapter; });
  std::erase_if(early_, [&](const auto& entry) { return entry.second == &adapter; });
}

}  // namespace weir::stomp
