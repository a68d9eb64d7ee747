#pragma once

#include <memory>

#include "base/buffer.h"

namespace weir {

/// A program (program.h), prepared so that others can be proved to lie within it. It compares the real values of their
/// tests, where terms have only hashes and roundings. The program must outlive it. Any thread may use it.
class Conclusion {
 public:
  explicit Conclusion(Bytes program);
  ~Conclusion();

  /// True only if every event that passes `premise` passes this program too. It is true whenever this one is the
  /// premise with wider sets or ranges, with tests taken out of an AND, or with tests added to an OR, in any order. It
  /// gives up after comparing `most_work` tests and values.
  bool follows_from(Bytes premise, std::size_t most_work) const;

  struct Node;

 private:
  std::unique_ptr<const Node> root_;
};

}  // namespace weir
