// weir._native, whose types are in weir/_native.pyi. Nothing here waits for the network: that is left to Python, where
// it can be interrupted or awaited.
//
// Python runs signal handlers as a native call returns, so the result of any call may be lost to an exception. No call
// therefore hands over anything that a second call could not give again. A handler may also abandon a channel, so every
// call is safe after that.

#include <pybind11/pybind11.h>
#include <pybind11/stl.h>

#include <deque>

#include "mailbox.h"
#include "request.h"
#include "weir/array.h"

namespace weir::python {
namespace {

namespace py = pybind11;
/// The members of a ReplayStart.
using Start = std::tuple<std::int64_t, std::string, std::uint64_t, std::uint32_t>;
using Servers = std::vector<std::string>;

/// weir.Undecodable. Making one runs no Python, and so no signal handler.
py::handle undecodable_type;

// ---- To Python ----

/// Anyone may publish any bytes as a string, which must not be able to make a subscriber raise.
py::object object_of(std::string_view text) {
  PyObject* made = PyUnicode_DecodeUTF8(text.data(), text.size(), nullptr);
  if (made) return py::reinterpret_steal<py::object>(made);
  if (!PyErr_ExceptionMatches(PyExc_UnicodeDecodeError)) throw py::error_already_set();
  PyErr_Clear();
  const py::bytes raw(text.data(), text.size());
  py::object replaced = undecodable_type(raw, "utf-8", "replace");
  replaced.attr("raw") = raw;
  return replaced;
}
py::object object_of(std::int64_t integer) { return py::int_(integer); }
py::object object_of(double real) { return py::float_(real); }
py::object object_of(bool boolean) { return py::bool_(boolean); }
py::object object_of(const Error& error) {
  return error.code == Code::ok ? py::object(py::none())
                                : py::make_tuple(name_of(error.code), object_of(error.message));
}

py::object object_of_any(const Value& value) {
  return std::visit([](auto held) { return object_of(held); }, value);
}

/// Runs no Python, as json.loads() would.
class ListMaker final : private ArrayVisitor {
 public:
  static py::object make(std::string_view json) {
    ListMaker maker;
    read_array(json, maker);
    return maker.open_.front().cast<py::list>()[0];
  }

 private:
  void begin_array() override { begin(py::list()); }
  void end_array() override { open_.pop_back(); }
  void begin_object() override { begin(py::dict()); }
  void end_object() override { open_.pop_back(); }
  void key(std::string_view name) override { key_ = object_of(name); }
  void value(const Value& value) override { add(object_of_any(value)); }
  void null() override { add(py::none()); }

  void begin(const py::object& container) {
    add(container);
    open_.push_back(container);
  }
  void add(const py::object& element) {
    if (PyList_Check(open_.back().ptr()))
      py::reinterpret_borrow<py::list>(open_.back()).append(element);
    else
      open_.back()[key_] = element;
  }

  std::vector<py::object> open_{py::object(py::list())};
  py::object key_;
};

/// Names that are not UTF-8 may read alike, and a dictionary would then keep only one. Those gain further U+FFFD.
void make_distinct(std::vector<py::object>& names) {
  for (py::object& name : names) {
    if (!name.get_type().is(undecodable_type)) continue;
    py::set others;
    for (const py::object& other : names)
      if (!other.is(name)) others.add(other);
    const py::object raw = name.attr("raw");
    while (others.contains(name)) name = undecodable_type(name + py::str("\ufffd"));
    name.attr("raw") = raw;
  }
}

/// Makes weir.Events. It keeps the strings of the last one's names, since a feed repeats a few shapes.
class EventMaker {
 public:
  py::object make(const Delivered& delivered) {
    const EventView event(delivered.event);
    if (event.shape() != shape_) learn_names(event);
    py::dict attributes;
    const ArrayIndexes arrays = event.arrays();
    auto name = names_.begin();
    for (auto at = event.begin(); at != event.end(); ++at)
      attributes[*name++] =
          arrays.has(at.index()) ? ListMaker::make(event.text(at.index())) : object_of_any((*at).value);
    py::tuple subscriptions(delivered.subscriptions.size());
    for (std::size_t at = 0; const SubscriptionId id : delivered.subscriptions) subscriptions[at++] = object_of(id);
    const std::string_view payload = event.payload();
    return types_[static_cast<int>(delivered.kind)](object_of(delivered.publisher), delivered.number, attributes,
                                                    py::bytes(payload.data(), payload.size()), subscriptions,
                                                    delivered.time.time_since_epoch().count());
  }

 private:
  void learn_names(const EventView& event) {
    std::vector<py::object> names;
    for (const Attribute attribute : event) names.push_back(object_of(attribute.name));
    make_distinct(names);
    names_ = std::move(names);
    shape_ = event.shape();
  }

  py::object values_ = py::module_::import("weir._values");
  py::object types_[3] = {values_.attr("Event"), values_.attr("Snapshot"), values_.attr("Left")};
  std::string shape_;
  std::vector<py::object> names_;
};

py::tuple tuple_of(const Delivered&) { return py::make_tuple("event"); }
py::tuple tuple_of(const Published& answer) {
  return py::make_tuple("published", object_of(answer.outcome), answer.id);
}
py::tuple tuple_of(const Changed& answer) {
  return py::make_tuple("changed", object_of(answer.outcome), static_cast<int>(answer.op), answer.id);
}
py::tuple tuple_of(const SnapshotEnded& end) {
  return py::make_tuple("snapshot_end", object_of(end.change.outcome), static_cast<int>(end.change.op), end.change.id);
}
py::tuple tuple_of(const StatusChanged& status) {
  return py::make_tuple("status", status.connected, object_of(status.broker), object_of(status.reason), status.resumed,
                        status.is_standing_by);
}
py::tuple tuple_of(CaughtUp) { return py::make_tuple("caught_up"); }
py::tuple tuple_of(const Waiting& waiting) { return py::make_tuple("waiting", object_of(waiting.reason)); }
py::tuple tuple_of(const Unreachable& broker) {
  return py::make_tuple("unreachable", object_of(broker.address), object_of(broker.reason));
}
py::tuple tuple_of(Checkpoint) { return py::make_tuple("checkpoint"); }
py::tuple tuple_of(const Ending& ending) { return py::make_tuple("ended", object_of(ending.error), ending.unanswered); }

// ---- From Python ----

std::string_view text_of(py::handle text) {
  if (text.get_type().is(undecodable_type)) return text.attr("raw").cast<py::bytes>();  // The text keeps them alive.
  Py_ssize_t size = 0;
  const char* bytes = PyUnicode_AsUTF8AndSize(text.ptr(), &size);
  if (!bytes) throw py::error_already_set();
  return {bytes, static_cast<std::size_t>(size)};
}

/// Returns nothing for a value that weir._values.flattened() has to convert.
std::optional<Value> value_of(py::handle value) {
  if (PyBool_Check(value.ptr())) return value.ptr() == Py_True;
  if (PyFloat_Check(value.ptr())) return PyFloat_AS_DOUBLE(value.ptr());
  if (PyUnicode_Check(value.ptr())) return text_of(value);
  if (!PyLong_Check(value.ptr())) return std::nullopt;
  int overflow = 0;
  const std::int64_t integer = PyLong_AsLongLongAndOverflow(value.ptr(), &overflow);
  return overflow ? std::nullopt : std::optional<Value>(integer);
}

/// Returns false if something in it has to be converted first, or if it is nested too deeply.
bool write_element(ArrayWriter& out, py::handle element, std::size_t depth = 1) {
  const bool is_list = PyList_CheckExact(element.ptr()), is_dict = PyDict_CheckExact(element.ptr());
  if ((is_list || is_dict) && depth > kMaxArrayDepth) return false;
  if (is_list) {
    out.begin_array();
    for (const py::handle inner : py::reinterpret_borrow<py::list>(element))
      if (!write_element(out, inner, depth + 1)) return false;
    out.end_array();
  } else if (is_dict) {
    out.begin_object();
    for (const auto& [name, inner] : py::reinterpret_borrow<py::dict>(element)) {
      if (!PyUnicode_Check(name.ptr())) return false;
      out.key(text_of(name));
      if (!write_element(out, inner, depth + 1)) return false;
    }
    out.end_object();
  } else if (element.is_none()) {
    out.null();
  } else if (const std::optional<Value> value = value_of(element)) {
    out.value(*value);
  } else {
    return false;
  }
  return true;
}

// ---- The two kinds of channel, each with a client to itself ----

class Channel {
 public:
  int fileno() const { return mailbox_.fd(); }

  /// Notifications are numbered from 0. Confirms and forgets those before `position`.
  void confirm(std::uint64_t position) {
    Checkpoint reached{};
    for (; first_ < position && !taken_.empty(); ++first_) {
      if (const auto* delivered = std::get_if<Delivered>(&taken_.front())) reached = delivered->checkpoint;
      if (const auto* checkpoint = std::get_if<Checkpoint>(&taken_.front())) reached = std::max(reached, *checkpoint);
      taken_.pop_front();
    }
    if (reached != Checkpoint{} && !is_abandoned_) mailbox_.client().confirm(reached);
  }

  /// Does what confirm() does, and returns the notification at `position` if it has come.
  py::object peek(std::uint64_t position) {
    confirm(position);
    if (taken_.empty()) std::ranges::move(mailbox_.take(), std::back_inserter(taken_));
    if (taken_.empty()) return py::none();
    return std::visit([](const auto& held) { return tuple_of(held); }, taken_.front());
  }

  /// How many events or changes have been queued. Their answers come in that order.
  std::uint64_t requests() const { return requests_; }

 protected:
  Channel(ClientOptions options, bool holds_checkpoints) : mailbox_(std::move(options), holds_checkpoints) {}

  template <class Options>
  Options with_status_callbacks(Options options) {
    options.on_status = [this](const ConnectionStatus& status) {
      mailbox_.post(StatusChanged{status.connected, std::string(status.broker), std::string(status.reason),
                                  status.resumed, status.is_standing_by});
    };
    options.on_ended = [this](const Ending& ending) { mailbox_.post(ending); };
    return options;
  }

  /// Python's references to this object may live on, in a traceback or in another thread.
  template <class Kind>
  void abandon(std::optional<Kind>& handle) {
    is_abandoned_ = true;
    handle.reset();
    mailbox_.disconnect();
  }

  bool count(Queued queued) {
    requests_ += queued == Queued::yes;
    return queued == Queued::yes;
  }

  Mailbox mailbox_;
  std::deque<Notification> taken_;
  std::uint64_t first_ = 0;  ///< The position of the first of `taken_`.

 private:
  std::uint64_t requests_ = 0;
  bool is_abandoned_ = false;
};

class PublisherChannel : public Channel {
 public:
  PublisherChannel(Servers servers, std::string credential, std::string ca, std::string name, std::string advertisement,
                   std::string sequence, bool is_standby, std::optional<std::int64_t> resume_after, std::string key,
                   std::uint64_t sequence_epoch, std::int64_t key_ttl_ms)
      : Channel({servers, credential, ca}, /*holds_checkpoints=*/false) {
    const auto on_answer = [this](const PublishAnswer& answer) {
      mailbox_.post(Published{
          {answer.code, std::string(answer.message)},
          answer.is_duplicate ? std::string() : std::string(answer.publisher) + ':' + std::to_string(answer.number)});
    };
    publisher_ = mailbox_.client().publisher(
        with_status_callbacks(PublisherOptions{.name = name,
                                               .advertisement = advertisement,
                                               .on_answer = on_answer,
                                               .sequence = sequence,
                                               .is_standby = is_standby,
                                               .resume_after = resume_after,
                                               .key = key,
                                               .sequence_epoch = sequence_epoch,
                                               .key_ttl = std::chrono::milliseconds(key_ttl_ms)}));
  }

  const std::string& name() const { return publisher_.value().name(); }
  std::optional<std::int64_t> last_sequence() const { return publisher_ ? publisher_->last_sequence() : std::nullopt; }
  void close() {
    if (publisher_) publisher_->close(Timeout::zero());
  }
  void abandon() { Channel::abandon(publisher_); }

  /// The event and its receipt are queued in one step, which no exception can cut in half. Returns None if an
  /// attribute has to be converted first.
  std::optional<bool> try_publish(const py::dict& attributes, std::string_view payload, py::object receipt) {
    event_.clear().set_payload(payload);
    for (const auto& [name, given] : attributes) {
      if (const std::optional<Value> value = value_of(given)) {
        event_.set(text_of(name), *value);
        continue;
      }
      ArrayWriter array;
      if (!PyList_CheckExact(given.ptr()) || !write_element(array, given)) return std::nullopt;
      event_.set_array(text_of(name), array.json());
    }
    if (!publisher_ || !count(publisher_->try_publish(event_))) return false;
    receipts_.push_back(std::move(receipt));
    return true;
  }

  /// Events are numbered from 1. Returns the receipt of that one, and forgets those before it.
  py::object receipt(std::uint64_t number) {
    while (!receipts_.empty() && requests() - receipts_.size() + 1 < number) receipts_.pop_front();
    return receipts_.at(0);
  }

 private:
  std::deque<py::object> receipts_;
  Event event_;
  std::optional<Publisher> publisher_;
};

class SessionChannel : public Channel {
 public:
  /// Nobody can resume a session without a name, so its changes need not wait for the application.
  SessionChannel(Servers servers, std::string credential, std::string ca, std::string name, std::uint8_t mode,
                 bool accept_gap, std::uint32_t gap_filters, std::int64_t conflate_ms, std::optional<Start> start,
                 bool mark_caught_up)
      : Channel({servers, credential, ca}, /*holds_checkpoints=*/!name.empty()) {
    const auto post_as = [this, is_named = !name.empty()](Delivered::Kind kind) {
      return [this, kind, is_named](const Delivery& delivery) {
        const auto& [publisher, number, event, ids, time, has_key] = delivery;
        mailbox_.post(Delivered{kind,
                                time,
                                std::string(publisher),
                                number,
                                std::string(event.bytes()),
                                {ids.begin(), ids.end()},
                                is_named ? mailbox_.client().checkpoint() : Checkpoint{}},
                      event.bytes().size() + ids.size_bytes());
      };
    };
    const auto on_answer = [this](const ChangeAnswer& answer) {
      last_subscribed_ = answer.op == ChangeOp::subscribe ? std::optional(answer.id) : std::nullopt;
      mailbox_.post(Changed{{answer.code, std::string(answer.message)}, answer.op, answer.id});
    };
    const auto on_waiting = [this](std::string_view reason) { mailbox_.post(Waiting{std::string(reason)}); };
    const auto on_snapshot_end = [this](SubscriptionId id, const Error& error) {
      const bool is_first = std::exchange(last_subscribed_, std::nullopt) == id;
      mailbox_.post(SnapshotEnded{{error, is_first ? ChangeOp::subscribe : ChangeOp::modify, id}});
    };
    std::function<void()> on_caught_up;
    if (mark_caught_up) on_caught_up = [this] { mailbox_.post(CaughtUp{}); };
    std::optional<ReplayStart> from;
    if (start) {
      const auto& [time_ns, publisher, number, subscriptions] = *start;
      from = {Time(std::chrono::nanoseconds(time_ns)), publisher, number, subscriptions};
    }
    // Python keeps the limit on changes, since one counts until the application has read its answer.
    session_ = mailbox_.client().session(
        with_status_callbacks(SessionOptions{.name = name,
                                             .window_changes = SIZE_MAX,
                                             .window_bytes = SIZE_MAX,
                                             .on_event = post_as(Delivered::Kind::event),
                                             .on_answer = on_answer,
                                             .mode = OpenMode{mode},
                                             .accept_gap = accept_gap,
                                             .on_waiting = on_waiting,
                                             .on_snapshot = post_as(Delivered::Kind::snapshot),
                                             .on_snapshot_end = on_snapshot_end,
                                             .on_left = post_as(Delivered::Kind::left),
                                             .wants_times = true,
                                             .conflate = std::chrono::milliseconds(conflate_ms),
                                             .from = from,
                                             .on_caught_up = on_caught_up,
                                             .gap_filters = gap_filters}));
  }

  const std::string& name() const { return session_.value().name(); }
  void close() {
    if (session_) session_->close(Timeout::zero());
  }
  void stop() {
    if (session_) session_->stop(Timeout::zero());
  }
  void erase() {
    if (session_) session_->erase(Timeout::zero());
  }
  void abandon() { Channel::abandon(session_); }

  /// The events from `position`, which has been peeked at, up to the next notification of another kind. Making one runs
  /// Python, and so perhaps a signal handler that reads on. Then what is returned is of no use, but is safe.
  py::list events(std::uint64_t position, std::size_t most) {
    py::list events;
    for (std::size_t at = 0; position == first_ && at < std::min(most, taken_.size()); ++at) {
      const auto* delivered = std::get_if<Delivered>(&taken_[at]);
      if (!delivered) break;
      events.append(event_maker_.make(*delivered));
    }
    return events;
  }

  /// Returns null if it has been abandoned.
  std::unique_ptr<Request> list() { return session_ ? Request::list(mailbox_, *session_) : nullptr; }

  bool try_change(std::uint8_t op, SubscriptionId id, std::string_view filter, bool snapshot, bool leaves) {
    return session_ && count(session_->try_change(ChangeOp{op}, id, filter, 0, {snapshot, leaves}));
  }

 private:
  EventMaker event_maker_;
  std::optional<SubscriptionId> last_subscribed_;  ///< If the last answer was to a subscribe. Only callbacks use it.
  std::optional<Session> session_;
};

std::unique_ptr<Request> delete_session(Servers servers, std::string credential, std::string ca, std::string name) {
  return Request::delete_session({servers, credential, ca}, name);
}

/// Returns None while it is unanswered, and then an error or None, and the filters.
py::object outcome_of(const Request& request) {
  const std::optional<Result<HeldFilters>> outcome = request.outcome();
  if (!outcome) return py::none();
  const Result<HeldFilters>& held = *outcome;
  py::dict filters;
  if (held)
    for (const auto& [id, filter] : *held) filters[py::int_(id)] = object_of(filter);
  return py::make_tuple(object_of(held ? Error{} : held.error()), filters);
}

}  // namespace

PYBIND11_MODULE(_native, module) {
  using std::string;
  undecodable_type = py::object(py::module_::import("weir._values").attr("Undecodable")).release();
  py::class_<Request>(module, "Request")
      .def("fileno", &Request::fileno)
      .def("outcome", &outcome_of)
      .def("abandon", &Request::abandon);
  module.def("delete_session", &delete_session);
  py::class_<Channel>(module, "Channel")
      .def("fileno", &Channel::fileno)
      .def("confirm", &Channel::confirm)
      .def("peek", &Channel::peek)
      .def("requests", &Channel::requests);
  py::class_<PublisherChannel, Channel>(module, "Publisher")
      .def(py::init<Servers, string, string, string, string, string, bool, std::optional<std::int64_t>, string,
                    std::uint64_t, std::int64_t>())
      .def("name", &PublisherChannel::name)
      .def("last_sequence", &PublisherChannel::last_sequence)
      .def("close", &PublisherChannel::close)
      .def("abandon", &PublisherChannel::abandon)
      .def("try_publish", &PublisherChannel::try_publish)
      .def("receipt", &PublisherChannel::receipt);
  py::class_<SessionChannel, Channel>(module, "Session")
      .def(py::init<Servers, string, string, string, std::uint8_t, bool, std::uint32_t, std::int64_t,
                    std::optional<Start>, bool>())
      .def("name", &SessionChannel::name)
      .def("events", &SessionChannel::events)
      .def("try_change", &SessionChannel::try_change)
      .def("subscriptions", &SessionChannel::list)
      .def("stop", &SessionChannel::stop)
      .def("abandon", &SessionChannel::abandon)
      .def("close", &SessionChannel::close)
      .def("erase", &SessionChannel::erase);
}

}  // namespace weir::python
