#include "client/parked_links.h"

#include "protocol/client/opening.h"
#include "protocol/client/publishing.h"

namespace weir::client {

constexpr Duration kLongestParking = 15s;

template <class Predicate>
void ParkedLinks::close_if(const Predicate& is_finished) {
  for (const Parked& parked : parked_)
    if (is_finished(parked)) network_.close(parked.connection);
  std::erase_if(parked_, is_finished);
}

void ParkedLinks::add(ConnectionId connection, Publishers publishers, Instant now) {
  parked_.push_back({connection, std::move(publishers), now, now + kLongestParking});
}

void ParkedLinks::release(std::uint64_t serial) {
  for (Parked& parked : parked_)
    if (const auto publisher = parked.publishers.extract(serial))
      wire::write(network_.output(parked.connection), wire::Close{.channel = publisher.mapped()});
  close_if([](const Parked& parked) { return parked.publishers.empty(); });
}

void ParkedLinks::on_closed(ConnectionId connection) {
  close_if([connection](const Parked& parked) { return parked.connection == connection; });
}

void ParkedLinks::close_all() {
  close_if([](const Parked&) { return true; });
}

void ParkedLinks::close_the_old(Instant now) {
  close_if([now](const Parked& parked) { return now >= parked.closes_at; });
}

void ParkedLinks::pause(bool paused) {
  for (const Parked& parked : parked_) network_.pause_input(parked.connection, paused);
}

Instant ParkedLinks::send_signs_of_life(Instant now) {
  Instant due = kNever;
  for (Parked& parked : parked_) {
    if (now >= parked.next_sign_of_life) {
      wire::write(network_.output(parked.connection), wire::Publish{.channel = 0});
      parked.next_sign_of_life = now + kBetweenSignsOfLife;
    }
    due = std::min(due, parked.next_sign_of_life);
  }
  return due;
}

}  // namespace weir::client
