#include <fmt/format.h>

#include "bench/generator/workload/shape.h"

namespace weir::bench {
namespace {

constexpr int kCities = 50;
constexpr double kCityDegrees = 0.1, kDriftDegreesPerSecond = 0.001;

struct Place {
  double lat, lon;
};

/// The largest city lies across the prime meridian, where a bound's size says nothing of how narrow a band is.
Place somewhere(const Weighted& cities, Random& random, Micros when) {
  const int city = cities(random);
  Random site('c', city);
  const Place centre = city == 0 ? Place{51.5, 0} : Place{site.uniform(-40, 60), site.uniform(-120, 150)};
  const double heading = site.uniform(0, 2 * M_PI), drift = kDriftDegreesPerSecond * when / kSecond;
  const double north = random.normal(), east = random.normal();
  return {centre.lat + drift * std::cos(heading) + kCityDegrees * north,
          centre.lon + drift * std::sin(heading) + kCityDegrees * east};
}

}  // namespace

Shape rides() {
  const auto cities = std::make_shared<const Weighted>(zipf_shares(kCities, 0.8, 1));
  const auto position = [cities](Random& random, Micros when, std::span<Datum> row) {
    const auto [lat, lon] = somewhere(*cities, random, when);
    row[0] = Datum::of_real(lat);
    row[1] = Datum::of_real(lon);
    row[2] = Datum::of_real(random.uniform(0, 90));
    row[3] = Datum::of_integer(random.between(1, 6));
    return 32;
  };
  const auto watch = [cities](Random identity, Micros when, std::string& out) {
    const auto [lat, lon] = somewhere(*cities, identity, when);
    const double reach = identity.log_uniform(0.0003, 0.009);
    out += fmt::format("lat BETWEEN {:.5f} AND {:.5f} AND lon BETWEEN {:.5f} AND {:.5f}", lat - reach, lat + reach,
                       lon - reach, lon + reach);
    if (identity.chance(0.4)) out += fmt::format(" AND speed < {}", identity.between(10, 60));
    if (identity.chance(0.3)) out += fmt::format(" AND seats >= {}", identity.between(2, 5));
  };
  return {{"lat", "lon", "speed", "seats"}, position, watch};
}

}  // namespace weir::bench
