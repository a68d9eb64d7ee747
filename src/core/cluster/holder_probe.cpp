#include "core/cluster/holder_probe.h"

#include "core/cluster/link_messages.h"

namespace weir {

using link_messages::Greeting;

void HolderProbe::call(const Membership& membership, BrokerId holder) {
  if (!network_) return;
  constexpr Duration kLongestCall = 4 * kLongestRoundTrip;
  if (raw(connection_) && context_.clock.now - called_at_ < kLongestCall) return;
  hang_up();
  cluster_ = membership.identity;
  holder_ = holder;
  called_at_ = context_.clock.now;
  connection_ = network_->dial(membership[holder].peer_address);
  Greeting greeting;
  greeting.magic = Greeting::kMagic;
  greeting.from = greeting.to = holder;
  greeting.cluster = cluster_;
  wire::write(network_->output(connection_), greeting);
}

void HolderProbe::hang_up() {
  if (raw(connection_)) network_->close(std::exchange(connection_, {}));
}

void HolderProbe::on_frame(Bytes frame) {
  wire::dispatch<Greeting>(frame, [this](const Greeting& greeting) {
    if (greeting.cluster != cluster_ || greeting.from != holder_) return;
    was_answered_ = true;
    versions_ = greeting.versions();
  });
  hang_up();
}

}  // namespace weir
