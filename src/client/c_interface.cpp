#include <cerrno>
#include <cstdlib>
#include <sstream>
#include <system_error>

#include "base/per_thread.h"
#include "client/reactor.h"
#include "weir/c.h"
#include "weir/client.h"

// NOLINTBEGIN(readability-identifier-naming): weir/c.h names them.
struct weir_client {
  weir::Client client;
};

struct weir_channel {
  weir::Publisher publisher;
  weir::Session session;
  weir::Handle* handle = nullptr;  ///< Whichever of the two is in use.
};
// NOLINTEND(readability-identifier-naming)

namespace weir::c_interface {
namespace {

static_assert(WEIR_MAX_ATTRIBUTES == kMaxAttributes && WEIR_BOOLEAN == static_cast<int>(Type::boolean) &&
              WEIR_ENDED == static_cast<int>(Queued::ended) && WEIR_ENSURE == static_cast<int>(ChangeOp::ensure) &&
              WEIR_RESUME == static_cast<int>(OpenMode::resume));

std::string_view view(weir_bytes bytes) { return {bytes.data, bytes.size}; }
std::string copy(weir_bytes bytes) { return std::string(view(bytes)); }
weir_bytes bytes(std::string_view text) { return {text.data(), text.size()}; }

weir_outcome outcome(Code code, std::string_view message) {
  return code == Code::ok ? weir_outcome{} : weir_outcome{bytes(name_of(code)), bytes(message)};
}

/// Every callback holds a copy, so the context is released with the last of them.
std::shared_ptr<void> share(weir_context context) {
  return {context.data, [release = context.release](void* data) {
            if (release) release(data);
          }};
}

std::vector<std::string> servers_of(weir_bytes given) {
  const char* const in_environment = std::getenv("WEIR_SERVER");
  std::istringstream list(given.size == 0 && in_environment ? in_environment : copy(given));
  std::vector<std::string> servers;
  for (std::string server; std::getline(list, server, ',');) servers.push_back(server);
  return servers;
}

/// No call waits, so a program sends a long feed by filling the window from its channel's `on_answer` or `on_status`.
/// This is the channel whose such callback the thread is in.
thread_local const weir_channel* refilled = nullptr;

template <class Argument>
void allow_refilling(std::function<void(const Argument&)>& callback, const weir_channel* channel) {
  callback = [channel, inner = std::move(callback)](const Argument& argument) {
    refilled = channel;
    inner(argument);
    refilled = nullptr;
  };
}

template <class Options>
Options allowing_refills(Options options, const weir_channel_options& given, const weir_channel* channel) {
  if (given.overflows_in_any_callback) return options;
  allow_refilling(options.on_answer, channel);
  allow_refilling(options.on_status, channel);
  return options;
}

/// If so, the call that would otherwise wait does not.
bool may_overflow(const weir_channel* channel) { return client::Reactor::callers_actor() && refilled != channel; }

template <class Options>
Options common_options(const weir_channel_options& given, const std::shared_ptr<void>& context) {
  Options options{.name = copy(given.name)};
  options.on_status = [context, call = given.on_status](const ConnectionStatus& status) {
    const weir_status told{status.connected,      status.resumed,
                           status.is_standing_by, bytes(status.broker),
                           bytes(status.reason),  status.last_sequence ? &*status.last_sequence : nullptr};
    if (call) call(context.get(), &told);
  };
  options.on_ended = [context, call = given.on_ended](const Ending& ending) {
    if (call) call(context.get(), outcome(ending.error.code, ending.error.message));
  };
  return options;
}

std::function<void(const Delivery&)> delivering_to(void (*call)(void*, const weir_delivery*),
                                                   const std::shared_ptr<void>& context) {
  if (!call) return nullptr;
  return [context, call](const Delivery& delivery) {
    const weir_delivery told{bytes(delivery.publisher),     delivery.number,
                             bytes(delivery.event.bytes()), delivery.subscriptions.data(),
                             delivery.subscriptions.size(), delivery.time.time_since_epoch().count()};
    call(context.get(), &told);
  };
}

Value value_of(const weir_attribute& attribute) {
  switch (attribute.type) {
    case WEIR_STRING:
      return view(attribute.value.string);
    case WEIR_INTEGER:
      return attribute.value.integer;
    case WEIR_REAL:
      return attribute.value.real;
    default:
      return attribute.value.boolean;
  }
}

void set_value(weir_attribute& attribute, std::string_view text) { attribute.value.string = bytes(text); }
void set_value(weir_attribute& attribute, std::int64_t integer) { attribute.value.integer = integer; }
void set_value(weir_attribute& attribute, double real) { attribute.value.real = real; }
void set_value(weir_attribute& attribute, bool boolean) { attribute.value.boolean = boolean; }

}  // namespace

extern "C" weir_client* weir_client_new(const weir_client_options* given) try {
  const std::shared_ptr<void> context = share(given->context);
  ClientOptions options{servers_of(given->servers), copy(given->credential), copy(given->ca)};
  if (given->on_checkpoint) {
    options.on_checkpoint = [context, call = given->on_checkpoint](Checkpoint checkpoint) {
      call(context.get(), static_cast<std::uint64_t>(checkpoint));
    };
  }
  options.on_unreachable = [context, call = given->on_unreachable](std::string_view address, std::string_view reason) {
    if (call) call(context.get(), bytes(address), bytes(reason));
  };
  return new weir_client{Client(std::move(options))};
} catch (const std::system_error& failure) {
  errno = failure.code().value();
  return nullptr;
}

extern "C" void weir_client_free(weir_client* client) { delete client; }

extern "C" void weir_client_abandon(weir_client* client) {
  if (client) client->client.abandon();
  delete client;
}

extern "C" std::uint64_t weir_checkpoint(weir_client* client) {
  return static_cast<std::uint64_t>(client->client.checkpoint());
}

extern "C" void weir_confirm(weir_client* client, std::uint64_t checkpoint) {
  client->client.confirm(Checkpoint{checkpoint});
}

extern "C" void weir_delete_session(weir_client* client, weir_bytes name, std::int64_t timeout_ms,
                                    void (*on_outcome)(void*, weir_outcome), void* data) {
  constexpr std::int64_t kLongestMs = std::chrono::floor<std::chrono::milliseconds>(kForever).count();
  const bool has_limit = timeout_ms >= 0 && timeout_ms < kLongestMs;
  const Error error =
      client->client.delete_session(copy(name), has_limit ? std::chrono::milliseconds(timeout_ms) : kForever);
  if (on_outcome) on_outcome(data, outcome(error.code, error.message));
}

extern "C" weir_channel* weir_publisher_new(weir_client* client, const weir_channel_options* given) {
  const std::shared_ptr<void> context = share(given->context);
  auto options = common_options<PublisherOptions>(*given, context);
  options.advertisement = copy(given->advertisement);
  options.sequence = copy(given->sequence);
  options.is_standby = given->is_standby;
  options.key = copy(given->key);
  options.sequence_epoch = given->sequence_epoch;
  options.key_ttl = std::chrono::milliseconds(given->key_ttl_ms);
  if (given->resume_after) options.resume_after = *given->resume_after;
  options.on_answer = [context, call = given->on_answer](const PublishAnswer& answer) {
    if (call) call(context.get(), outcome(answer.code, answer.message), bytes(answer.publisher), answer.number);
  };
  auto* const channel = new weir_channel;
  channel->publisher = client->client.publisher(allowing_refills(std::move(options), *given, channel));
  channel->handle = &channel->publisher;
  return channel;
}

extern "C" weir_channel* weir_session_new(weir_client* client, const weir_channel_options* given) {
  const std::shared_ptr<void> context = share(given->context);
  auto options = common_options<SessionOptions>(*given, context);
  options.mode = static_cast<OpenMode>(given->mode);
  options.accept_gap = given->accept_gap;
  options.gap_filters = given->gap_filters;
  options.on_event = delivering_to(given->on_event, context);
  options.on_snapshot = delivering_to(given->on_snapshot, context);
  options.on_left = delivering_to(given->on_left, context);
  options.on_snapshot_end = [context, call = given->on_snapshot_end](SubscriptionId id, const Error& incomplete) {
    if (call) call(context.get(), id, outcome(incomplete.code, incomplete.message));
  };
  if (given->on_caught_up) options.on_caught_up = [context, call = given->on_caught_up] { call(context.get()); };
  options.wants_times = given->wants_times;
  options.conflate = std::chrono::milliseconds(given->conflate_ms);
  if (const weir_replay_start* from = given->from)
    options.from = {Time(std::chrono::nanoseconds(from->time_ns)), copy(from->publisher), from->number,
                    from->subscriptions};
  options.on_answer = [context, call = given->on_answer](const ChangeAnswer& answer) {
    if (call) call(context.get(), outcome(answer.code, answer.message), {}, 0);
  };
  options.on_waiting = [context, call = given->on_waiting](std::string_view waiting_for) {
    if (call) call(context.get(), bytes(waiting_for));
  };
  auto* const channel = new weir_channel;
  channel->session = client->client.session(allowing_refills(std::move(options), *given, channel));
  channel->handle = &channel->session;
  return channel;
}

extern "C" weir_bytes weir_channel_name(const weir_channel* channel) { return bytes(channel->handle->name()); }
extern "C" void weir_channel_close(weir_channel* channel) { channel->handle->close(Timeout::zero()); }
extern "C" void weir_channel_free(weir_channel* channel) { delete channel; }

extern "C" void weir_channel_abandon(weir_channel* channel) {
  if (channel) channel->handle->abandon();
  delete channel;
}

extern "C" weir_queued weir_publish(weir_channel* publisher, const weir_attribute* attributes, std::size_t count,
                                    weir_bytes payload) {
  auto& event = per_thread<Event>();
  event.clear().set_payload(view(payload));
  for (const weir_attribute& attribute : std::span(attributes, count)) {
    if (attribute.type == WEIR_ARRAY)
      event.set_array(view(attribute.name), view(attribute.value.string));
    else
      event.set(view(attribute.name), value_of(attribute));
  }
  Publisher& handle = publisher->publisher;
  return static_cast<weir_queued>(may_overflow(publisher) ? handle.publish(event) : handle.try_publish(event));
}

extern "C" weir_queued weir_change(weir_channel* session, weir_change_op op, std::int64_t id, weir_bytes filter) {
  return weir_change_with(session, op, id, filter, 0);
}

extern "C" weir_queued weir_change_with(weir_channel* session, weir_change_op op, std::int64_t id, weir_bytes filter,
                                        unsigned flags) {
  const ChangeOptions options{.snapshot = (flags & WEIR_SNAPSHOT) != 0, .leaves = (flags & WEIR_LEAVES) != 0};
  const auto change = may_overflow(session) ? &Session::change : &Session::try_change;
  return static_cast<weir_queued>((session->session.*change)(static_cast<ChangeOp>(op), id, view(filter), 0, options));
}

extern "C" void weir_subscriptions(weir_channel* session, weir_context given,
                                   void (*on_reply)(void*, weir_outcome, const std::int64_t*, const weir_bytes*,
                                                    std::size_t)) {
  session->session.subscriptions([context = share(given), on_reply](const Result<HeldFilters>& held) {
    if (!on_reply) return;
    if (!held) return on_reply(context.get(), outcome(held.error().code, held.error().message), nullptr, nullptr, 0);
    std::vector<std::int64_t> ids;
    std::vector<weir_bytes> filters;
    for (const auto& [id, filter] : *held) {
      ids.push_back(id);
      filters.push_back(bytes(filter));
    }
    on_reply(context.get(), outcome(Code::ok, {}), ids.data(), filters.data(), ids.size());
  });
}

extern "C" void weir_stop(weir_channel* session) { session->session.stop(Timeout::zero()); }
extern "C" bool weir_erase(weir_channel* session) {
  return session->session.erase(Timeout::zero()).code == Code::unavailable;
}

extern "C" std::size_t weir_read_event(weir_bytes encoded, weir_attribute* attributes, std::size_t room,
                                       weir_bytes* payload) {
  const EventView event(view(encoded));
  std::size_t count = 0;
  const ArrayIndexes arrays = event.arrays();
  for (auto at = event.begin(); at != event.end() && count < room; ++at) {
    const auto [name, value] = *at;
    weir_attribute& attribute = attributes[count++];
    attribute.name = bytes(name);
    attribute.type = arrays.has(at.index()) ? WEIR_ARRAY : static_cast<weir_type>(type_of(value));
    std::visit([&attribute](auto held) { set_value(attribute, held); }, value);
  }
  if (payload) *payload = bytes(event.payload());
  return count;
}

}  // namespace weir::c_interface
