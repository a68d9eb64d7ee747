#include "filter/plain.h"

#include <boost/container/static_vector.hpp>
#include <cmath>

#include "filter/constraint_view.h"
#include "filter/lexer.h"

namespace weir {
namespace {

constexpr std::size_t kMostConstraints = 8, kMostKeys = 128;
constexpr double kInfinity = Interval::kInfinity;

class PlainReader {
 public:
  explicit PlainReader(Bytes selector) : lexer_(selector) {}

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
    if (!lexer_.take(Token::name) || !read_test(constraint) || constraints_.size() == kMostConstraints) return false;
    const auto place = std::ranges::lower_bound(constraints_, constraint.attribute, {}, &ConstraintView::attribute);
    if (place != constraints_.end() && place->attribute == constraint.attribute) return false;
    constraints_.insert(place, constraint);
    return true;
  }

  bool read_test(ConstraintView& constraint) {
    auto& [low, high] = constraint.interval;
    const Token test = lexer_.token();
    lexer_.advance();
    switch (test) {
      case Token::equal:
        return read_keys(constraint, false);
      case Token::in:
        return lexer_.take(Token::open) && read_keys(constraint, true) && lexer_.take(Token::close);
      case Token::between:
        return read_number(low) && lexer_.take(Token::and_) && read_number(high) && low <= high;
      case Token::at_least:
        return read_number(low);
      case Token::at_most:
        return read_number(high);
      case Token::greater:
        return read_number(low) && (low = std::nextafter(low, kInfinity), true);
      case Token::less:
        return read_number(high) && (high = std::nextafter(high, -kInfinity), true);
      default:
        return false;
    }
  }

  bool is_at(Facet type) const {
    return lexer_.token() == Token::literal && lexer_.value().type == type && lexer_.value().has_own_key();
  }

  bool read_number(double& number) {
    number = lexer_.value().nearest;
    return is_at(Facet::number) && lexer_.take(Token::literal);
  }

  bool read_keys(ConstraintView& constraint, bool is_list) {
    constraint.facet = lexer_.value().type;
    Key* const first = keys_.data() + keys_.size();
    do {
      if (!is_at(constraint.facet) || keys_.size() == kMostKeys) return false;
      keys_.push_back(lexer_.value().key());
      lexer_.advance();
    } while (is_list && lexer_.take(Token::comma));
    Key* last = keys_.data() + keys_.size();
    if (last - first > 1) std::sort(first, last), last = std::unique(first, last);
    constraint.keys = Bytes(reinterpret_cast<const char*>(first), (last - first) * sizeof(Key));
    return true;
  }

  Lexer lexer_;
  boost::container::static_vector<ConstraintView, kMostConstraints> constraints_;  ///< Ascending by attribute.
  boost::container::static_vector<Key, kMostKeys> keys_;
};

}  // namespace

bool encode_if_plain(Bytes selector, Buffer& term) {
  PlainReader reader(selector);
  return reader.read() && (reader.encode(term), true);
}

}  // namespace weir
