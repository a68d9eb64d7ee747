#include <fmt/format.h>

#include "bench/generator/workload/shape.h"

namespace weir::bench {
namespace {

constexpr int kDevices = 200'000, kTenants = 5'000, kZones = 2'000;
constexpr std::string_view kKinds[] = {"reading", "heartbeat", "motion", "door", "alarm", "fault"};
constexpr std::string_view kFirmware[] = {"1.9.4", "2.0.1", "2.1.0", "2.1.7-beta", "3.0.0-rc1"};
constexpr std::string_view kNotes[] = {"sensor timeout", "link down", "100% full", "door's ajar", "retry limit"};

enum Attribute {
  kDevice,
  kTenant,
  kZone,
  kKind,
  kSeverity,
  kCelsius,
  kBattery,
  kLat,
  kLon,
  kVersion,
  kCharging,
  kNote
};

struct Fleet {
  Fleet() {
    for (int i = 0; i < kDevices; ++i) devices.push_back(fmt::format("dev-{:06}", i));
    for (int i = 0; i < kTenants; ++i) tenants.push_back(fmt::format("tenant-{}", i));
    for (int i = 0; i < kZones; ++i)
      zones.push_back(fmt::format("{}/plant-{}/hall-{}", i % 2 ? "eu" : "us", i / 10, i % 10));
  }
  std::vector<std::string> devices, tenants, zones;
  Weighted chatty{zipf_shares(kDevices, 0.6, 50)};
  Weighted kinds{60.0, 25.0, 8.0, 5.0, 1.5, 0.5};
};

std::uint32_t reading(const Fleet& fleet, Random& random, std::span<Datum> row) {
  const int device = fleet.chatty(random);
  row[kDevice] = Datum::of_text(fleet.devices[device]);
  row[kTenant] = Datum::of_text(fleet.tenants[device % kTenants]);
  row[kZone] = sometimes(random, 0.8, Datum::of_text(fleet.zones[scramble(device) % kZones]));
  row[kKind] = Datum::of_text(kKinds[fleet.kinds(random)]);
  row[kSeverity] = sometimes(random, 0.3, Datum::of_integer(static_cast<int>(random.exponential())));
  row[kCelsius] = sometimes(random, 0.5, Datum::of_real(20 + 12 * random.normal()));
  row[kBattery] = sometimes(random, 0.4, Datum::of_integer(random.below(101)));
  row[kLat] = sometimes(random, 0.25, Datum::of_real(random.uniform(30, 60)));
  row[kLon] = row[kLat].is_number() ? Datum::of_real(random.uniform(-10, 40)) : Datum{};
  row[kVersion] = sometimes(random, 0.2, Datum::of_text(kFirmware[device % std::size(kFirmware)]));
  row[kCharging] = sometimes(random, 0.4, Datum::of_boolean(random.chance(0.3)));
  row[kNote] = sometimes(random, 0.05, Datum::of_text(kNotes[random.below(std::size(kNotes))]));
  return random.chance(0.002) ? random.between(8'000, 60'000) : random.between(16, 200);
}

/// Names stay with the filter's identity. Thresholds are tuned anew on each change.
std::string alert(const Fleet& fleet, Random identity, Micros when) {
  Random tuning(identity(), when);
  const int kind = identity.below(1000), celsius = tuning.between(40, 55), battery = tuning.between(1, 8);
  const std::string &device = fleet.devices[fleet.chatty(identity)], &other = fleet.devices[identity.below(kDevices)];
  const std::string &tenant = fleet.tenants[identity.below(kTenants)], &zone = fleet.zones[identity.below(kZones)];
  if (kind < 400) return fmt::format("device = '{}' AND (celsius > {} OR battery < {})", device, celsius - 10, battery);
  if (kind < 550)
    return fmt::format("(device = '{}' OR device = '{}') AND NOT kind IN ('heartbeat', 'reading')", device, other);
  if (kind < 700)
    return fmt::format("tenant = '{}' AND kind IN ('alarm', 'fault') AND NOT severity < {}", tenant, battery % 3);
  if (kind < 800)
    return fmt::format("tenant = '{}' AND battery <= {} AND (charging = FALSE OR charging IS NULL)", tenant, battery);
  if (kind < 870)
    return fmt::format("tenant = '{}' AND firmware LIKE '%-beta' AND celsius NOT BETWEEN 0 AND {}", tenant, celsius);
  if (kind < 940)
    return fmt::format("zone = '{}' AND severity >= {} AND (note LIKE '%time_ut' OR note LIKE '%!%%' ESCAPE '!')", zone,
                       battery % 3);
  if (kind < 945)
    return fmt::format("zone LIKE '{}%' AND severity >= 4 AND celsius > {}", zone.substr(0, zone.size() - 1), celsius);
  const double lat = identity.uniform(30, 60) + tuning.uniform(0, 0.02), lon = identity.uniform(-10, 40);
  return fmt::format("lat BETWEEN {:.4f} AND {:.4f} AND lon BETWEEN {:.4f} AND {:.4f} AND kind <> 'heartbeat'", lat,
                     lat + 0.1, lon, lon + 0.5);
}

}  // namespace

Shape telemetry() {
  const auto fleet = std::make_shared<const Fleet>();
  return {{"device", "tenant", "zone", "kind", "severity", "celsius", "battery", "lat", "lon", "firmware", "charging",
           "note"},
          [fleet](Random& random, Micros, std::span<Datum> row) { return reading(*fleet, random, row); },
          [fleet](Random identity, Micros when, std::string& out) { out += alert(*fleet, identity, when); }};
}

}  // namespace weir::bench
