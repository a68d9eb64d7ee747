#include "matching/index/column_arithmetic.h"

#include <array>
#include <cstring>

#include "matching/filter/number.h"
#include "matching/filter/term.h"
#include "matching/index/two_doubles.h"

namespace weir::match {
namespace {

TwoMasks is_known(TwoDoubles a) { return a <= Interval::kInfinity; }
TwoMasks is_finite(TwoDoubles a) { return absolute(a) < Interval::kInfinity; }
/// A double whose bits are all set is NaN.
TwoDoubles only_if(TwoMasks condition, TwoDoubles result) { return TwoDoubles(TwoMasks(result) | ~condition); }

class ColumnEvaluator {
 public:
  using Room = std::array<Key, kMaxEventsEvaluated>;

  ColumnEvaluator(Bytes expression, std::size_t count, const std::function<NumberColumn(Bytes name)>& column_of)
      : at_(expression.data() + kExpressionMark.size()), count_(count), column_of_(column_of) {}

  /// Evaluates the next node. Its numbers may be kept in `room`.
  std::optional<NumberColumn> node(Room& room) {
    constexpr double kLargestExact = 0x1p52;
    const std::optional<NumberColumn> column = unchecked_node(room);
    if (column && column->has_integers && any(*column, [](TwoDoubles a) { return absolute(a) > kLargestExact; }))
      return std::nullopt;
    return column;
  }

 private:
  static TwoDoubles two_of(const NumberColumn& column, std::size_t first) {
    return load<TwoDoubles>(reinterpret_cast<const char*>(column.numbers + first));
  }
  bool any(const NumberColumn& column, auto test) const {
    TwoMasks found{};
    for (std::size_t i = 0; i < count_; i += 2) found |= test(two_of(column, i));
    return found[0] | found[1];
  }

  std::optional<NumberColumn> unchecked_node(Room& room) {
    const auto opcode = static_cast<Opcode>(*at_++);
    if (opcode == Opcode::attribute) {
      const Bytes name(at_ + 1, static_cast<std::uint8_t>(*at_));
      at_ += 1 + name.size();
      return column_of_(name);
    }
    if (opcode == Opcode::integer || opcode == Opcode::real) {
      const Number constant{load<std::uint64_t>(std::exchange(at_, at_ + sizeof(double))), opcode == Opcode::integer};
      std::fill_n(room.begin(), count_ + count_ % 2, std::bit_cast<Key>(constant.real()));
      return NumberColumn{room.data(), constant.is_integer, !constant.is_integer};
    }
    if (opcode < Opcode::add) return std::nullopt;
    Room more_room;
    const std::optional<NumberColumn> left = node(room), right = left ? node(more_room) : std::nullopt;
    if (!right || !apply(opcode, *left, *right, room)) return std::nullopt;
    if (opcode >= Opcode::order)
      return NumberColumn{room.data(), opcode <= Opcode::equality, opcode > Opcode::equality};
    return NumberColumn{room.data(), left->has_integers && right->has_integers, left->has_reals || right->has_reals};
  }

  bool apply(Opcode opcode, const NumberColumn left, const NumberColumn right, Room& room) const {
    using Two = TwoDoubles;
    const auto each = [&, count = count_](auto compute) {
      for (std::size_t i = 0; i < count; i += 2)
        store(reinterpret_cast<char*>(&room[i]), Two(compute(two_of(left, i), two_of(right, i))));
      return true;
    };
    const auto if_finite = [&](auto compute) {
      return each([&](Two a, Two b) { return only_if(is_finite(compute(a, b)) & is_finite(b), compute(a, b)); });
    };
    const auto if_known = [&](auto compute) {
      return each([&](Two a, Two b) { return only_if(is_known(a) & is_known(b), compute(a, b)); });
    };
    const bool has_two_integers = left.has_integers && right.has_integers;
    switch (opcode) {
      case Opcode::add:
        return if_finite(std::plus());
      case Opcode::subtract:
        return if_finite(std::minus());
      case Opcode::multiply:
        return if_finite(std::multiplies());
      case Opcode::divide:
        return !has_two_integers && if_finite(std::divides());
      case Opcode::order:
        return !(left.has_others && right.has_others) &&
               if_known([&](Two a, Two b) { return (a > b ? two(1) : two(0)) - (a < b ? two(1) : two(0)); });
      case Opcode::ratio:  // Keys have lost the sign of zero.
        return !any(right, [](Two b) { return b == 0; }) && each(std::divides());
      case Opcode::product:
        return each(std::multiplies());
      case Opcode::greatest:
        return if_known([](Two a, Two b) { return greater_of(a, b); });
      case Opcode::real_magnitude:
        if (has_two_integers) return !left.has_reals && !right.has_reals && if_known([&](Two, Two) { return two(0); });
        [[fallthrough]];
      case Opcode::magnitude:
        return if_known(
            [&](Two a, Two b) { return greater_of(greater_of(absolute(a), absolute(b)), two(kLeastMagnitude)); });
      default:
        return false;
    }
  }

  const char* at_;
  const std::size_t count_;
  const std::function<NumberColumn(Bytes name)>& column_of_;
};

}  // namespace

bool evaluate_columns(Bytes expression, std::size_t count, const std::function<NumberColumn(Bytes name)>& column_of,
                      double* results) {
  ColumnEvaluator::Room room;
  const std::optional<NumberColumn> column = ColumnEvaluator(expression, count, column_of).node(room);
  if (column) std::memcpy(results, column->numbers, count * sizeof(double));
  return column.has_value();
}

}  // namespace weir::match
