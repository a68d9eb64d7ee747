#include "client/admin_requests.h"

namespace weir::client {

/// There is one each for TCP, TLS, the Welcome and the request, and one to spare.
constexpr int kRoundTripsToAsk = 5;

void AdminRequests::add(std::string json, Duration timeout, Callback on_reply) {
  requests_.push_back({++last_id_, std::move(json), timeout, std::move(on_reply)});
  requests_.back().failure = {Code::unavailable, book_.given_count() ? "no reply in time" : "no server was given"};
}

void AdminRequests::on_reply(const Link& link, const wire::Reply& reply) {
  const auto request = std::ranges::find(requests_, reply.id, &Request::id);
  if (request != requests_.end() && request->is_sent && request->links[0] == &link)
    finish(request, std::string(reply.json));
}

void AdminRequests::on_link_lost(const Link& link, const Error& error, Loss how) {
  for (Request& request : requests_) {
    if (std::erase(request.links, &link) == 0) continue;
    request.is_sent = false;
    request.failed_servers += how != Loss::timed_out;  // A broker that was only slow is worth another try.
    // A broker's own reason says more than that another is down, which may be the very thing that it explains.
    if (request.was_refused && how != Loss::refused && error.code == Code::unavailable) continue;
    request.was_refused = how == Loss::refused;
    request.failure = {error.code, link.address + ": " + error.message};
  }
}

void AdminRequests::extend_deadline_for_round_trip(Request& request) const {
  for (const Link* link : request.links) {
    const Duration further = links_.round_trip(*link) - request.round_trip;
    if (further <= 0s) continue;
    request.round_trip += further;
    *request.deadline += kRoundTripsToAsk * further;
  }
}

/// Dials one more server whenever all those that are being dialled are overdue.
void AdminRequests::dial(Request& request, Instant now) {
  while (request.links.size() + request.failed_servers < book_.given_count() &&
         std::ranges::all_of(request.links, &Link::is_overdue)) {
    Link& link = links_.to(book_.given(request.tries++ % book_.given_count()), now);
    if (std::ranges::count(request.links, &link)) continue;
    links_.note_needed(link.address, now);
    request.links.push_back(&link);
    ++link.admin_requests;
  }
}

void AdminRequests::send(Request& request) {
  const bool is_last_server = request.failed_servers + 1 == book_.given_count();
  const auto chosen = is_last_server ? request.links.begin() : std::ranges::find_if(request.links, &Link::welcomed);
  if (chosen == request.links.end()) return;
  Link* const link = *chosen;
  for (Link* other : request.links) other->admin_requests -= other != link;
  request.links = {link};
  request.is_sent = true;
  links_.send(*link, wire::AdminRequest{request.id, request.json});
}

bool AdminRequests::has_failed(const Request& request, Instant now) const {
  return now >= *request.deadline || request.failed_servers >= book_.given_count() ||
         request.failure.code != Code::unavailable;
}

void AdminRequests::run(Instant now) {
  const std::uint64_t last = last_id_;  // Those that callbacks add wait for the next turn.
  for (auto next = requests_.begin(); next != requests_.end() && next->id <= last;) {
    const auto request = next++;
    if (!request->deadline) request->deadline = now + std::min(request->timeout, kNever - now);
    if (now >= *request->deadline) extend_deadline_for_round_trip(*request);
    if (has_failed(*request, now)) {
      finish(request, request->failure);
    } else if (!request->is_sent) {
      dial(*request, now);
      send(*request);
    }
  }
}

Instant AdminRequests::due(Instant now) const {
  Instant due = kNever;
  for (const Request& request : requests_) due = std::min(due, request.links.empty() ? now : *request.deadline);
  return due;
}

void AdminRequests::finish(std::list<Request>::iterator request, Result<std::string> outcome) {
  for (Link* link : request->links) --link->admin_requests;
  const Callback on_reply = std::move(request->on_reply);
  requests_.erase(request);
  on_reply(std::move(outcome));
}

}  // namespace weir::client
