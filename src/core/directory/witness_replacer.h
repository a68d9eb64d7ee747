#pragma once

#include "core/directory/witness_keeper.h"

namespace weir::directory {

/// Knows the witnesses as the root last named them, and turns the WitnessKeeper's decisions into the steps of a safe
/// replacement. The Guard owns it, and the Confirmer writes the steps to etcd.
class WitnessReplacer {
 public:
  WitnessReplacer(Context& context, Peers& peers) : context_(context), peers_(peers), keeper_(context, peers) {}

  const Witnesses& witnesses() const { return witnesses_; }
  /// Takes those that the root names, and returns whether they have changed.
  bool update(const Witnesses& named);
  /// Until the cluster has a root, its founders poll the witnesses that the root will probably name, all as one group.
  void assume_witnesses_if_none();
  void review_if_due();
  /// For the broker in charge: the witnesses that the root should name next, if any.
  std::optional<Witnesses> next_step(bool is_root_confirmed);
  bool is_in_charge() const { return is_keeper_; }

  /// These are as in Guard.
  std::string risk() const;
  std::vector<std::string> draining_witnesses() const;

 private:
  Context& context_;
  Peers& peers_;
  WitnessKeeper keeper_;
  Witnesses witnesses_;
  bool is_keeper_ = false;      ///< This broker is in charge of replacing witnesses.
  bool is_review_due_ = false;  ///< It has not looked for a replacement since it last found itself in charge.
};

}  // namespace weir::directory
