#pragma once

#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "bench/generator/workload/random.h"

namespace weir::bench::templates {

/// What the templates of one load refer to.
struct Vocabulary {
  std::map<std::string_view, std::vector<std::string>> values;  ///< By attribute, the most popular first.
  double looseness = 1;
};

/// Appends what a template stands for, in the notation of template_load.h. Versions of one filter have the same
/// `identity`, and differ in `version`. `number` is the value of {#}.
void expand(std::string_view pattern, const Vocabulary& vocabulary, Random identity, Random version, int number,
            std::string& out);

/// A rank below `count`. With a skew of one all are equally likely, and with more the first are likelier.
inline std::size_t skewed_rank(Random& random, std::size_t count, double skew) {
  return static_cast<std::size_t>(std::pow(random.uniform(), skew) * count);
}

}  // namespace weir::bench::templates
