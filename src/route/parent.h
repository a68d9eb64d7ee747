#pragma once

#include "route/audience.h"

namespace weir {

/// The parent end of flows: a stream's primary, or a relay.
class Parent {
 public:
  Parent(Context& context, Peers& peers) : context_(context), peers_(peers) {}
  virtual ~Parent() = default;

  virtual Audience& audience() = 0;
  virtual void on(Link from, const flow::Attach& attach) = 0;
  virtual void on(Child& child, const flow::Fence& fence) = 0;
  virtual void on(Child& child, const flow::Floors& floors) = 0;
  virtual void on(Child&, const flow::Steered&) {}
  virtual void on(Child&, const flow::More&) {}
  virtual void on(Child&, const flow::Lanes&) {}

  /// Returns false if the message is for a flow that this parent does not have.
  template <class Message>
  bool receive(Link from, const Message& message) {
    Child* child = audience().find(from, message.flow);
    if (!child) return false;
    if constexpr (std::is_same_v<Message, flow::Entries>)
      audience().apply(*child, message);
    else if constexpr (std::is_same_v<Message, flow::Detach>)
      audience().remove(*child);
    else
      on(*child, message);
    return true;
  }

 protected:
  Context& context_;
  Peers& peers_;
};

}  // namespace weir
