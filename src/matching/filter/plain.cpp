#include "matching/filter/plain.h"

#include <boost/container/static_vector.hpp>

#include "matching/filter/arrays.h"
#include "matching/filter/constraint_view.h"
#include "matching/filter/lexer.h"

namespace weir {
namespace {

constexpr std::size_t kMaxBytes = 8 << 10, kMaxConstraints = 12, kMaxKeys = 128;

/// Reads one selector for encode_if_plain(), into arrays of fixed size.
class PlainReader {
 public:
  PlainReader(Bytes selector, Buffer& remainder) : lexer_(selector), remainder_(remainder) {}

  bool read() {
    do {
      if (!read_constraint()) return false;
    } while (lexer_.take(Token::and_));
    return lexer_.token() == Token::end && lexer_.error().code == Code::ok;
  }

  void encode(Buffer& out) const {
    out.append_varint(constraints_.size());
    for (const ConstraintView& constraint : constraints_) constraint.encode(out);
  }

 private:
  bool read_constraint() {
    ConstraintView constraint{lexer_.value().text};
    if (constraint.attribute.empty() || constraint.attribute.size() > kMaxAttributeNameBytes) return false;
    if (!lexer_.take(Token::name) || !read_test(constraint) || constraints_.size() == kMaxConstraints) return false;
    const auto place = std::ranges::lower_bound(constraints_, constraint.attribute, {}, &ConstraintView::attribute);
    if (place != constraints_.end() && place->attribute == constraint.attribute) return join_ranges(*place, constraint);
    constraints_.insert(place, constraint);
    return true;
  }

  /// Takes the second half of `x > 1 AND x < 2`.
  static bool join_ranges(ConstraintView& held, const ConstraintView& added) {
    const auto is_range = [](const ConstraintView& test) { return test.facet == Facet::number && test.keys.empty(); };
    auto& [low, high] = held.interval;
    low = std::max(low, added.interval.low);
    high = std::min(high, added.interval.high);
    return is_range(held) && is_range(added) && low <= high;
  }

  bool read_test(ConstraintView& constraint) {
    auto& [low, high] = constraint.interval;
    const Token test = lexer_.token();
    if (test == Token::and_ || test == Token::end) {
      members_.push_back(Literal::of(true));
      return keys_.size() < kMaxKeys && finish_set(constraint, false);
    }
    lexer_.advance();
    switch (test) {
      case Token::is:
        return keys_.size() < kMaxKeys && !has_position(constraint.attribute) && read_presence(constraint);
      case Token::equal:
      case Token::unequal:
        return read_member() && finish_set(constraint, test == Token::unequal);
      case Token::in:
        return read_members() && finish_set(constraint, false);
      case Token::not_:
        return lexer_.take(Token::in) && read_members() && finish_set(constraint, true);
      case Token::between:
        return read_number(low) && lexer_.take(Token::and_) && read_number(high) && low <= high;
      case Token::at_least:
        return read_number(low);
      case Token::at_most:
        return read_number(high);
      case Token::greater:
        if (!read_number(low)) return false;
        low = next_double(low, /*is_above=*/true);
        return true;
      case Token::less:
        if (!read_number(high)) return false;
        high = next_double(high, /*is_above=*/false);
        return true;
      default:
        return false;
    }
  }

  bool read_presence(ConstraintView& constraint) {
    members_.push_back(Literal::of(lexer_.take(Token::not_)));
    finish_set(constraint, false);
    constraint.facet = Facet::presence;
    return lexer_.take(Token::null);
  }

  bool read_number(double& number) {
    number = lexer_.value().nearest;
    return lexer_.value().type == Facet::number && lexer_.value().has_own_key() && lexer_.take(Token::literal);
  }

  bool read_member() {
    if (keys_.size() + members_.size() == kMaxKeys) return false;
    if (stands_for_many_identifiers(lexer_.value().nearest)) return false;
    members_.push_back(lexer_.value());
    return members_.back().type == members_.front().type && lexer_.take(Token::literal);
  }

  bool read_members() {
    if (!lexer_.take(Token::open)) return false;
    do {
      if (!read_member()) return false;
    } while (lexer_.take(Token::comma));
    return lexer_.take(Token::close);
  }

  bool finish_set(ConstraintView& constraint, bool negated) {
    const Facet type = members_.front().type;
    if (negated && type == Facet::boolean) return false;
    constraint.facet = negated && type == Facet::text ? Facet::order : type;
    if (!negated) constraint.keys = keys_of_members();
    if (negated || !std::ranges::all_of(members_, &Literal::has_own_key)) {
      const std::size_t opened = Step{Op::member, negated, type, constraint.attribute}.open(remainder_);
      Members::write(remainder_, {members_.data(), members_.size()});
      Step::close(remainder_, opened);
    }
    members_.clear();
    return true;
  }

  Bytes keys_of_members() {
    Key* const first = keys_.data() + keys_.size();
    for (const Literal& member : members_) keys_.push_back(member.key());
    const Key* const last = sort_keys(first, keys_.data() + keys_.size());
    return {reinterpret_cast<const char*>(first), (last - first) * sizeof(Key)};
  }

  Lexer lexer_;
  Buffer& remainder_;
  boost::container::static_vector<Literal, kMaxKeys> members_;                    ///< Of the set being read.
  boost::container::static_vector<ConstraintView, kMaxConstraints> constraints_;  ///< Ascending by attribute.
  boost::container::static_vector<Key, kMaxKeys> keys_;
};

}  // namespace

[[gnu::flatten]] bool encode_if_plain(Bytes selector, Buffer& term, Buffer& remainder) {
  if (selector.size() > kMaxBytes) return false;
  PlainReader reader(selector, remainder);
  if (!reader.read()) return false;
  reader.encode(term);
  return true;
}

}  // namespace weir
