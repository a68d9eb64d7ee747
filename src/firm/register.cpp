#include "firm/register.h"

#include "base/codec.h"
#include "firm/credential.h"

namespace weir {
namespace {

const std::string kPrefix = "firms/";
// Anyone can offer a wrong credential, so these bound the work that strangers can give the directory, and how many of
// them are kept waiting. A credential that the broker knows is never held up by them.
constexpr std::size_t kMostFirmsChecked = 16, kMostOfThemUnknown = 8, kMostWaitingForAFirm = 128, kMostWaiting = 256;

const Error kUnreachable{Code::unavailable, "etcd did not answer"};
/// The same for a firm that does not exist, so that it tells nothing of which do.
const Error kUnknown{Code::unauthenticated, "the credential is wrong, or has been revoked"};

}  // namespace

Register::Register(Directory& directory, Accounts& accounts, std::string operator_hash, OnChanged on_changed)
    : directory_(directory),
      accounts_(accounts),
      operator_hash_(std::move(operator_hash)),
      on_changed_(std::move(on_changed)) {
  directory_.watch(kPrefix, [this](const std::string& key, const Directory::Value& value) {
    adopt(key.substr(kPrefix.size()), value);
  });
  refresh(std::string(kOperator), [](bool) {});  // Now, since the operator is needed most when the directory is down.
}

void Register::adopt(const std::string& name, const Directory::Value& value) {
  Account* known = accounts_.named(name);
  if (known ? value.revision <= known->revision : value.revision == 0 && name != kOperator) return;
  // A change may cut off the very caller who made it, and the watch may tell of it before the write's own answer does.
  for (Write& write : writes_)
    if (write.done && write.bytes == value.bytes) std::exchange(write.done, nullptr)({});
  // A record that cannot be understood lets nobody in.
  Firm firm = value.revision ? decoded<Firm>(value.bytes).value_or(Firm{})
                             : Firm{{operator_hash_}, operator_hash_, {true, true, true, true}};
  auto entitlement = Bound::parse(firm.entitlement);
  if (!entitlement) firm.hashes.clear();

  Account& account = accounts_[name];
  accounts_.have_news = true;
  account.name = name;
  account.revision = value.revision;
  if (entitlement) account.entitlement = std::move(*entitlement);
  const Firm before = std::exchange(account.firm, std::move(firm));
  // A debt that was run up at a low rate could outlast any rise.
  if (account.firm.quotas.publishing != before.quotas.publishing) account.publishing = {};
  if (known) on_changed_(account, before);
}

Account* Register::recognise(std::string_view credential) {
  Account* account = accounts_.named(firm_of(credential));
  const auto is_match = [&](const std::string& hash) { return matches(credential, hash); };
  return account && std::ranges::any_of(account->firm.hashes, is_match) ? account : nullptr;
}

void Register::check(std::string credential, Verdict verdict) {
  if (Account* account = recognise(credential)) return verdict(account);
  if (credential.empty()) return verdict(Error{Code::unauthenticated, "this cluster needs a credential"});
  const std::string firm(firm_of(credential));
  if (firm.empty()) return verdict(kUnknown);
  const auto found = checks_.find(firm);
  const bool is_being_read = found != checks_.end();
  const bool has_room = is_being_read ? found->second.size() < kMostWaitingForAFirm : has_room_to_read(firm);
  if (!has_room || waiting_ == kMostWaiting)
    return verdict(Error{Code::unavailable, "too many credentials are being checked"});
  ++waiting_;
  checks_[firm].push_back({std::move(credential), std::move(verdict)});
  if (!is_being_read) read_for_checks(firm);
}

/// Made-up names cannot use all the room, so they do not keep out a new credential of a firm that is known.
bool Register::has_room_to_read(const std::string& firm) const {
  const auto is_unknown = [this](const auto& check) { return !accounts_.named(check.first); };
  return checks_.size() < kMostFirmsChecked &&
         (accounts_.named(firm) || std::cmp_less(std::ranges::count_if(checks_, is_unknown), kMostOfThemUnknown));
}

/// One read judges all the credentials that were offered before it began. Later ones may be newer than what it finds.
void Register::read_for_checks(const std::string& firm) {
  refresh(firm, [this, firm, count = checks_.at(firm).size()](bool reached) {
    std::deque<Check>& waiting = checks_.at(firm);
    for (std::size_t judged = 0; judged < count; ++judged) {
      const Check check = std::move(waiting.front());
      waiting.pop_front();
      --waiting_;
      Account* const account = recognise(check.credential);
      check.verdict(account ? Result<Account*>(account) : reached ? kUnknown : kUnreachable);
    }
    if (waiting.empty()) {
      checks_.erase(firm);
    } else {
      read_for_checks(firm);
    }
  });
}

void Register::refresh(const std::string& firm, std::function<void(bool)> done) {
  directory_.get(kPrefix + firm, [this, firm, done = std::move(done)](const Directory::Answer& answer) {
    if (answer.reached) adopt(firm, answer.value);
    done(answer.reached);
  });
}

void Register::amend(const std::string& name, Amendment amendment, std::function<void(Error)> done) {
  refresh(name, [=, this](bool reached) {
    if (!reached) return done(kUnreachable);
    const Account* account = accounts_.named(name);
    Firm firm = account ? account->firm : Firm{};
    if (Error error = amendment(firm); error.code != Code::ok) return done(error);
    if (const auto parsed = Bound::parse(firm.entitlement); !parsed) return done(parsed.error());
    firm.entitlement_version += account && firm.entitlement != account->firm.entitlement;
    const auto write = writes_.insert(writes_.end(), {encoded(firm), done});
    const auto on_answer = [=, this](const Directory::Answer& answer) {
      if (answer.reached) adopt(name, answer.value);
      const bool is_owed = write->done != nullptr;
      writes_.erase(write);
      if (!is_owed) return;
      if (!answer.reached) return done(kUnreachable);
      answer.swapped ? done({}) : amend(name, amendment, done);
    };
    directory_.swap(kPrefix + name, account ? account->revision : 0, write->bytes, on_answer);
  });
}

}  // namespace weir
