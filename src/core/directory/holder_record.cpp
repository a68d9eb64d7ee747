#include "core/directory/holder_record.h"

#include "ports/name_keys.h"
#include "protocol/directory_value.h"

namespace weir::directory {

HolderRecord::HolderRecord(Context& context, Guard& directory, MembershipWatcher& membership, std::uint64_t incarnation)
    : context_(context),
      directory_(directory),
      local_(directory.local_copy()),
      lifetime_(directory.lifetime()),
      membership_(membership),
      incarnation_(incarnation),
      key_(std::string(kHolderKeys) + lifetime_.name() + "/process") {
  const auto note = [this](const std::string& key, const Directory::Value& value) {
    const auto holder = key == key_ ? decode_directory_value<Holder>(value.bytes) : std::nullopt;
    if (!holder) return;
    if (holder->incarnation == incarnation_) {
      own_revision_ = std::max(own_revision_, value.revision);
    } else if (value.revision > others_revision_) {
      others_revision_ = value.revision;
      others_tenure_ = holder->tenure;
    }
  };
  directory.watch(key_, note);
  // A process that has been replaced may reach too few witnesses for a check, and stepping aside is always safe.
  directory.watches().on_unchecked_report = note;
}

Holder HolderRecord::own() const {
  return {incarnation_, context_.cluster.membership[context_.cluster.self].tenure, lifetime_.folder(),
          lifetime_.runtime().listener, context_.clock.now < lifetime_.twins_lease_ends};
}

void HolderRecord::work() {
  // The directory remembers whatever is watched.
  if (!watches_all_records_ && directory_.is_witness()) {
    watches_all_records_ = true;
    directory_.watch(std::string(kHolderKeys), [](const std::string&, const Directory::Value&) {});
  }
  if (own_revision_ != 0) {
    lifetime_.note_recorded_as_holder();
    local_.set_recorded_folder(lifetime_.folder());
    if (others_revision_ > own_revision_) return give_way();
    if (has_recorded_twin_ && context_.clock.housekeeping && !own().may_have_twin && !std::exchange(is_writing_, true))
      write(own_revision_);
    return;
  }
  if (local_.header().folder == 0) {
    local_.set_folder(incarnation_);
    // A version that kept no such records has used the folder.
    if (lifetime_.runtime().cluster) local_.set_recorded_folder(lifetime_.folder());
  }
  if (!context_.clock.housekeeping || !local_.is_enrolment_on_disk() || std::exchange(is_writing_, true)) return;
  directory_.get(key_, [this](const Directory::Answer& answer) {
    is_writing_ = answer.reached;
    if (answer.reached) replace(answer.value);
  });
}

/// A later tenure cannot be challenged, and a process that started again might never hear of it a second time.
void HolderRecord::give_way() {
  if (others_tenure_ > own().tenure) return lifetime_.stop_as_replaced("one at another address");
  lifetime_.step_aside();
}

/// Two processes can have neither one folder nor one listener. A machine at another address is listed already.
bool HolderRecord::may_predecessor_be_running(const Directory::Value& present) const {
  const Holder ours = own();
  if (present.revision == 0) return false;
  const Holder last = decode_directory_value<Holder>(present.bytes).value_or(ours);
  return last.folder != ours.folder && last.listener != ours.listener && last.tenure == ours.tenure;
}

/// The margin lets this process meet the twin's peers, and lets the twin's clock run a tenth slow.
void HolderRecord::note_possible_twin(const Holder& last) {
  constexpr Duration kMargin = 8s;
  const Holder ours = own();
  if (last.may_have_twin || (last.folder == ours.folder && last.listener != ours.listener))
    lifetime_.twins_lease_ends = context_.clock.now + kTenantLease + kMargin;
}

void HolderRecord::replace(const Directory::Value& present) {
  if (const auto last = decode_directory_value<Holder>(present.bytes); last && context_.tenants.is_secure())
    note_possible_twin(*last);
  const bool may_be_running = may_predecessor_be_running(present);
  const std::uint64_t listed = context_.cluster.membership[context_.cluster.self].folder, ours = lifetime_.folder();
  if (!may_be_running && (listed == 0 || listed == ours)) return write(present.revision);
  const auto list_it = [may_be_running, ours](Member& member) {
    member.has_former_machine_here |= may_be_running;
    member.folder = ours;
    return Error{};
  };
  membership_.update(lifetime_.name(), list_it, [this, expected = present.revision](const Error& error) {
    is_writing_ = error.code == Code::ok;
    if (is_writing_) write(expected);
  });
}

void HolderRecord::write(Directory::Revision expected) {
  const Holder ours = own();
  has_recorded_twin_ |= ours.may_have_twin;
  directory_.swap(key_, expected, encode_directory_value(ours), [=, this](const Directory::Answer& answer) {
    is_writing_ = false;
    if (!answer.swapped) return;
    own_revision_ = answer.value.revision;
    has_recorded_twin_ = ours.may_have_twin;
  });
}

}  // namespace weir::directory
