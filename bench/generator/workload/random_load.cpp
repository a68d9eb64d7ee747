#include <fmt/format.h>

#include <algorithm>
#include <numeric>

#include "bench/generator/workload/random_form.h"
#include "bench/generator/workload/shape.h"

namespace weir::bench {
namespace {

constexpr double kFullSubscriptions = 2e6;

/// A schema and its forms. A draw is thrown away only if its events are too large or it cannot have the fan-out.
class RandomLoad {
 public:
  RandomLoad(Random random, double selectivity) : schema_(Random(random())) {
    if (schema_.mean_event_bytes() > kMostMeanEventBytes) return;
    const FormTaste taste(random);
    const bool has_broad = random.chance(0.4);
    const double broad_part = has_broad ? random.uniform(0.03, 0.2) : 0;
    if (!draw_forms(random, taste, selectivity * (1 - broad_part))) return;
    if (has_broad) add_broad_form(random, taste, selectivity * broad_part);
    choose_form_ = Weighted(shares_);
    is_usable_ = true;
    schema_.make_texts();
  }
  RandomLoad(const RandomLoad&) = delete;

  bool is_usable() const { return is_usable_; }
  const RandomSchema& schema() const { return schema_; }

  void write_filter(Random identity, Micros when, std::string& out) const {
    const int form = choose_form_(identity);
    forms_[form].write(identity, when, out);
  }

  std::string describe() const {
    std::string text = schema_.describe();
    text += fmt::format("Filters that match an event about {:.0f} times in two million:\n",
                        mean_selectivity() * kFullSubscriptions);
    for (std::size_t i = 0; i < forms_.size(); ++i)
      text += fmt::format("  {:.2g}%: {}\n", 100 * shares_[i], forms_[i].describe());
    return text;
  }

 private:
  double mean_selectivity() const {
    double mean = 0;
    for (std::size_t i = 0; i < forms_.size(); ++i) mean += shares_[i] * forms_[i].selectivity();
    return mean;
  }

  bool draw_forms(Random& random, const FormTaste& taste, double selectivity) {
    constexpr int kTries = 40, kCorrections = 4;
    shares_ = zipf_shares(random.between(2, 8), random.uniform(0, 1.5), 0);
    std::vector<double> aims;
    for (int tries = 0; forms_.size() < shares_.size(); ++tries) {
      if (tries == kTries) return false;
      RandomForm form(schema_, taste, random);
      const double aim = selectivity * random.log_uniform(0.2, 3);
      form.aim_at(aim);
      if (form.selectivity() > 2 * aim || form.selectivity() < aim / 100) continue;
      forms_.push_back(std::move(form));
      aims.push_back(aim);
    }
    // Forms that have room to move make up for those that have none.
    for (int round = 0; round < kCorrections; ++round) {
      const double shortfall = selectivity / mean_selectivity();
      if (std::abs(shortfall - 1) < 0.1) return true;
      for (std::size_t i = 0; i < forms_.size(); ++i) forms_[i].aim_at(aims[i] *= shortfall);
    }
    return false;
  }

  /// A few hundred filters in two million, each of which takes a good part of the feed.
  void add_broad_form(Random& random, FormTaste taste, double added_selectivity) {
    constexpr int kTries = 20;
    taste.most_tests = 2;
    for (int tries = 0; tries < kTries; ++tries) {
      RandomForm form(schema_, taste, random);
      form.aim_at(random.log_uniform(0.003, 0.05));
      if (form.selectivity() < std::max(0.002, 100 * added_selectivity) || form.selectivity() > 0.06) continue;
      shares_.push_back(added_selectivity / form.selectivity());
      forms_.push_back(std::move(form));
      return;
    }
  }

  RandomSchema schema_;
  std::vector<RandomForm> forms_;
  std::vector<double> shares_;
  Weighted choose_form_;
  bool is_usable_ = false;
};

Clients draw_clients(Random random) {
  Clients clients;
  const int publishers = static_cast<int>(random.log_uniform(3, 201));
  clients.publisher_shares = zipf_shares(publishers, random.chance(0.25) ? 0 : random.uniform(0, 1.2), 1);
  clients.habits = {.modify_share = random.chance(0.3) ? random.uniform(0, 0.95) : random.uniform(0.6, 0.95),
                    .extra_share_of_busy = random.uniform(0, 0.95),
                    .filter_skew = random.chance(0.3) ? 0 : random.uniform(0, 0.7),
                    .bursts = {.short_factor = random.uniform(2, 5),
                               .short_every_ms = 125 << random.below(3),
                               .long_factor = random.uniform(1.5, 3),
                               .long_ms = 5 * random.between(10, 24)}};
  return clients;
}

std::string describe_clients(const Clients& clients) {
  const auto& [modify_share, extra_share_of_busy, filter_skew, bursts] = clients.habits;
  return fmt::format(
      "{} publishers, of which the busiest sends {:.0f}%.\n"
      "{:.0f}% of changes are modifies, a fifth of the subscribers make {:.0f}%, and filters are spread with skew "
      "{:.2f}.\n"
      "Bursts of {:.1f} times for 5 ms in every {}, and {:.1f} times for {} ms in every 5 s.\n",
      clients.publisher_shares.size(), 100 * clients.publisher_shares[0], 100 * modify_share,
      20 + 80 * extra_share_of_busy, filter_skew, bursts.short_factor, bursts.short_every_ms, bursts.long_factor,
      bursts.long_ms);
}

}  // namespace

Result<Shape> random_shape(std::uint64_t seed, double fanout) {
  constexpr int kDraws = 200;
  const double selectivity = fanout * Random(seed, 'F').uniform(0.7, 1.25) / kFullSubscriptions;
  for (int draw = 0; draw < kDraws && fanout > 0; ++draw) {
    const auto load = std::make_shared<const RandomLoad>(Random(seed, 'L', draw), selectivity);
    if (!load->is_usable()) continue;
    Shape shape{.write_event = [load](Random& random, Micros when,
                                      std::span<Datum> row) { return load->schema().write_event(random, when, row); },
                .write_filter = [load](Random identity, Micros when,
                                       std::string& out) { load->write_filter(identity, when, out); },
                .clients = draw_clients(Random(seed, 'C'))};
    for (const RandomAttribute& attribute : load->schema().attributes()) shape.columns.push_back(attribute.name);
    shape.description =
        fmt::format("The random load of seed {}.\n{}{}", seed, load->describe(), describe_clients(shape.clients));
    return shape;
  }
  return Error{Code::invalid_request, fmt::format("no random load has a fan-out of {}", fanout)};
}

}  // namespace weir::bench
