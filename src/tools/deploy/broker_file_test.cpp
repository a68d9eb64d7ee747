#include "tools/deploy/broker_file.h"

#include <fmt/core.h>
#include <gmock/gmock.h>

#include <fstream>
#include <regex>

#include "core/cluster/settings.h"
#include "core/edge/sessions/settings.h"
#include "core/flow/settings.h"
#include "core/log/settings.h"
#include "server/settings.h"
#include "tests/support/scratch_folder.h"

namespace weir::deploy {
namespace {

using testing::HasSubstr;

const std::string kLeast = "name = 'a1'\ndata = 'store'\netcd = ['127.0.0.1:2379']\n";

class BrokerFile : public testing::Test {
 protected:
  Result<server::Config> read(const std::string& text, const std::vector<std::string>& assignments = {}) {
    std::ofstream(folder / "b.toml") << text;
    return read_broker_file(folder / "b.toml", assignments);
  }

  std::string complaint(const std::string& text) {
    const auto config = read(text);
    return !config && config.error().code == Code::invalid_config ? config.error().message : "accepted";
  }

  os::ScratchFolder folder;
};

TEST_F(BrokerFile, TheLeastFileJoinsAClusterOnLoopback) {
  const auto config = read(kLeast);
  ASSERT_TRUE(config);
  EXPECT_EQ(config->listen_host, "127.0.0.1");
  EXPECT_EQ(config->broker.member().peer_address, "127.0.0.1:7403");
  EXPECT_EQ(config->data, folder / "store");
  EXPECT_TRUE(config->founders.members.empty());
}

TEST_F(BrokerFile, FoundersMayBeInlineOrInAFileOfTheirOwn) {
  const std::string brokers = "brokers = [{name = 'a1'}, {name = 'b1', site = 1, port = 7500}]\n";
  std::ofstream(folder / "shared.toml") << brokers << "shape = {streams = 5}";
  for (const std::string& founders :
       {std::string("founders = 'shared.toml'"), "[founders]\nshape.streams = 5\n" + brokers}) {
    const auto config = read(kLeast + founders);
    ASSERT_TRUE(config) << config.error().message;
    EXPECT_EQ(config->founders.members.at(1).client_address, "127.0.0.1:7500");
    EXPECT_EQ(config->founders.shape.sites, 2);
    EXPECT_EQ(config->founders.shape.streams, 5);
  }
}

TEST_F(BrokerFile, SettingsHaveUnitsAndTheCommandLinePrevails) {
  const auto config = read(kLeast +
                               "[settings]\nlinger = '1.5ms'\nsegment_bytes = '2MiB'\nhold_bytes = 4096\n"
                               "flush_on_thread = true\nthreads = 1",
                           {"threads=25"});
  ASSERT_TRUE(config);
  EXPECT_EQ(config->tuning[setting::linger], 1500us);
  EXPECT_EQ(config->tuning[setting::segment_bytes], 2 << 20);
  EXPECT_EQ(config->tuning[setting::hold_bytes], 4096);
  EXPECT_TRUE(config->tuning[setting::flush_on_thread]);
  EXPECT_EQ(config->tuning[setting::threads], 25);
}

TEST_F(BrokerFile, ARetiredSettingIsIgnoredInAFileAndRefusedOnTheCommandLine) {
  EXPECT_EQ(complaint(kLeast + "settings.turn_pace_us = 500"), "accepted");
  EXPECT_THAT(tuning_with({{"turn_pace_us", "500"}}).error().message, HasSubstr("no longer a setting: delete it"));
}

TEST_F(BrokerFile, EveryNumberIsTakenUpToTheEndsOfTheRangeThatItsComplaintGivesAndNoFurther) {
  // Each of these leaves the most room for the settings that depend on it.
  const Overrides roomy{{"heartbeat", "1ms"},
                        {"heartbeat_timeout", "10min"},
                        {"linger", "0s"},
                        {"checkpoint", "1ms"},
                        {"segment_bytes", "1KiB"}};
  const auto complaint_of = [&](std::string_view name, const std::string& value) {
    Overrides overrides = roomy;
    overrides[std::string(name)] = value;
    const auto tuning = tuning_with(overrides);
    return tuning ? std::string() : tuning.error().message;
  };
  std::size_t numbers = 0;
  for (const std::string_view name : setting_names()) {
    const std::string complaint = complaint_of(name, "-1");
    std::smatch range;
    if (!std::regex_search(complaint, range, std::regex(R"(from (\d+)(\w*) to (\d+)(\w*))"))) continue;
    SCOPED_TRACE(name);
    ++numbers;
    EXPECT_EQ(complaint_of(name, range.str(1) + range.str(2)), "");
    EXPECT_EQ(complaint_of(name, range.str(3) + range.str(4)), "");
    EXPECT_EQ(complaint_of(name, std::to_string(std::stoll(range.str(1)) - 1) + range.str(2)), complaint);
    EXPECT_EQ(complaint_of(name, std::to_string(std::stoll(range.str(3)) + 1) + range.str(4)), complaint);
    EXPECT_EQ(complaint_of(name, "1e30" + range.str(4)), complaint);
  }
  EXPECT_GE(numbers, 25u);
}

TEST_F(BrokerFile, SettingsThatContradictEachOtherAreRefused) {
  EXPECT_THAT(complaint(kLeast + "[settings]\nheartbeat_timeout = '150ms'\nheartbeat = '50ms'\nlinger = '10ms'"),
              HasSubstr("'linger'"));
  EXPECT_THAT(complaint(kLeast + "[settings]\nheartbeat = '5ms'\nheartbeat_timeout = '20ms'"), HasSubstr("'linger'"));
  EXPECT_THAT(complaint(kLeast + "settings.session_limit = '100ms'"), HasSubstr("twice 'checkpoint'"));
  EXPECT_EQ(complaint(kLeast + "settings.session_limit = 'none'"), "accepted");
  EXPECT_THAT(complaint(kLeast + "settings.retention_bytes = '1MiB'"), HasSubstr("eight times 'segment_bytes'"));
}

TEST_F(BrokerFile, AClusterTooLargeForEtcdOrForAFrameIsRefused) {
  const auto founders = [](int count, const std::string& host) {
    std::string text = kLeast + "founders.brokers = [";
    for (int n = 1; n <= count; ++n) text += fmt::format("{{name = 'b{0}', host = '{1}{0}'}},", n, host);
    return text + "]\n";
  };
  EXPECT_EQ(complaint(founders(5000, "host")), "accepted");
  EXPECT_THAT(complaint(founders(5001, "host")), HasSubstr("at most 5000"));
  EXPECT_THAT(complaint(founders(2000, std::string(200, 'h'))), HasSubstr("etcd could not hold"));
  EXPECT_THAT(complaint(founders(100, "host") + "founders.shape = {streams = 1024, groups_per_broker = 64}"),
              HasSubstr("must be at most 41943 with 100 brokers"));
}

TEST_F(BrokerFile, EachMistakeIsNamedWithItsPlace) {
  EXPECT_THAT(complaint("name = "), HasSubstr("b.toml:1: "));
  EXPECT_THAT(complaint("name = 'a1'"), HasSubstr("'data' is missing"));
  EXPECT_THAT(complaint(kLeast + "prot = 1"), HasSubstr("b.toml:4: 'prot' is not a key"));
  EXPECT_THAT(complaint(kLeast + "port = 70000"), HasSubstr("b.toml:4: 'port' must be a whole number"));
  EXPECT_THAT(complaint(kLeast + "host = 7"), HasSubstr("'host' must be some text"));
  EXPECT_THAT(complaint(kLeast + "host = '0.0.0.0'"), HasSubstr("set 'listen'"));
  EXPECT_THAT(complaint(kLeast + "cluster = '../x'"), HasSubstr("'cluster' must be"));
  EXPECT_THAT(complaint("name = 'a'\ndata = 'd'\netcd = []"), HasSubstr("'etcd' must be a list of one or more"));
  EXPECT_THAT(complaint("name = 'a'\ndata = 'd'\netcd = ['x']"), HasSubstr("'etcd' has 'x' for HOST:PORT"));
  EXPECT_THAT(complaint(kLeast + "founders = 'absent.toml'"), HasSubstr("cannot open"));
  EXPECT_THAT(complaint(kLeast + "founders.brokers = [{name = 'a'}]"), HasSubstr("at least two"));
  EXPECT_THAT(complaint(kLeast + "founders.brokers = [{name = 'a'}, {name = 'a'}]"), HasSubstr("two brokers"));
  EXPECT_THAT(complaint(kLeast + "settings.heartbeat_timeout = 700"),
              HasSubstr("b.toml:4: 'heartbeat_timeout' must be a time"));
  EXPECT_THAT(complaint(kLeast + "settings.heartbeat_timeout = 'nanms'"), HasSubstr("must be a time"));
  EXPECT_THAT(complaint(kLeast + "settings.heartbeat_timeout = '100ms'"), HasSubstr("twice 'heartbeat'"));
  EXPECT_THAT(complaint(kLeast + "settings.planted = true"), HasSubstr("'planted' is not a setting"));
}

}  // namespace
}  // namespace weir::deploy
