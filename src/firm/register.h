#pragma once

#include <deque>
#include <list>
#include <map>

#include "firm/account.h"
#include "ports/directory.h"

namespace weir {

/// Keeps a broker's accounts in step with the directory, and checks credentials against them.
class Register {
 public:
  /// Hears of every change to a firm that was known.
  using OnChanged = std::function<void(Account& account, const Firm& before)>;
  using Verdict = std::function<void(Result<Account*>)>;
  /// Changes a firm's record, or says why not. A firm that does not exist yet has no pseudonym key.
  using Amendment = std::function<Error(Firm&)>;

  /// `operator_hash` stands until the directory has a record of the operator.
  Register(Directory& directory, Accounts& accounts, std::string operator_hash, OnChanged on_changed);

  /// Null if the credential is not known here, which may only mean that this broker is behind.
  Account* recognise(std::string_view credential);
  /// Refuses a credential as Code::unauthenticated only on the directory's word. It may answer at once.
  void check(std::string credential, Verdict verdict);

  /// Reads one firm's record afresh.
  void refresh(const std::string& firm, std::function<void(bool reached)> done);
  void amend(const std::string& firm, Amendment amendment, std::function<void(Error)> done);

 private:
  /// A record on its way to the directory.
  struct Write {
    std::string bytes;
    std::function<void(Error)> done;  ///< Null once it has been called.
  };

  /// A credential that waits for the directory's word.
  struct Check {
    std::string credential;
    Verdict verdict;
  };

  bool has_room_to_read(const std::string& firm) const;
  void read_for_checks(const std::string& firm);
  void adopt(const std::string& name, const Directory::Value& value);

  Directory& directory_;
  Accounts& accounts_;
  const std::string operator_hash_;
  const OnChanged on_changed_;
  std::map<std::string, std::deque<Check>> checks_;  ///< By firm. One read is under way for each.
  std::size_t waiting_ = 0;                          ///< In all of them.
  std::list<Write> writes_;
};

}  // namespace weir
