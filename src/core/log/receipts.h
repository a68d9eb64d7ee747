#pragma once

#include <array>
#include <optional>

#include "core/cluster/history.h"
#include "core/cluster/token_cipher.h"

namespace weir {

/// The answer to a process whose receipt is of another branch. Nothing else that it says of its name holds here.
inline const Error kHasUsedACopy{
    Code::data_lost, "this process has used a restored copy of the cluster, and what it did there is not here"};

/// A *receipt* goes with a client's answers, and proves that one log was once saved up to some position. The client
/// brings its last when it resumes, and so shows whether the log has gone back. A Replica owns this.
class Receipts {
 public:
  Receipts(const Context& context, LogId log) : cipher_(context, "receipt " + std::to_string(raw(log))) {}

  /// All the answers of one entry share a receipt.
  Bytes issue(LogPosition saved) {
    const Numbers numbers{saved.start, saved.offset};
    if (std::exchange(last_numbers_, numbers) != numbers) last_ = cipher_.encrypt(numbers);
    return last_;
  }

  /// Returns nothing unless this log issued it.
  std::optional<LogPosition> read(Bytes receipt) const {
    Numbers numbers{};
    if (!cipher_.decrypt(receipt, numbers)) return std::nullopt;
    return LogPosition{numbers[0], numbers[1]};
  }
  bool is_of_another_branch(Bytes receipt) const { return cipher_.is_of_another_branch(receipt, Numbers{}.size()); }

 private:
  using Numbers = std::array<std::uint64_t, 2>;

  const TokenCipher cipher_;
  Numbers last_numbers_{};
  std::string last_;
};

}  // namespace weir
