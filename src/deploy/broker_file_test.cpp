#include "deploy/broker_file.h"

#include <gmock/gmock.h>

#include <boost/pfr/tuple_size.hpp>
#include <fstream>

#include "os/scratch_folder.h"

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
  EXPECT_EQ(config->place.member().peer_address, "127.0.0.1:7403");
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
                               "[settings]\nedge_tick = '1.5ms'\nsegment_bytes = '2MiB'\nhold_bytes = 4096\n"
                               "acknowledge_before_flush = true\nturn_pace_us = 1",
                           {"turn_pace_us=250"});
  ASSERT_TRUE(config);
  EXPECT_EQ(config->tuning.edge_tick, 1500us);
  EXPECT_EQ(config->tuning.segment_bytes, 2 << 20);
  EXPECT_EQ(config->tuning.hold_bytes, 4096);
  EXPECT_TRUE(config->tuning.acknowledge_before_flush);
  EXPECT_EQ(config->tuning.turn_pace_us, 250);
}

TEST_F(BrokerFile, EverySettingHasAName) {
  // Settings has `planted`, which has no name, and lacks the six that Tuning adds, which have.
  EXPECT_EQ(setting_names().size(), boost::pfr::tuple_size_v<Settings> + 5) << "add the new field to tuning.cpp";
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
  EXPECT_THAT(complaint(kLeast + "settings.silence = 700"), HasSubstr("b.toml:4: 'silence' must be a time"));
  EXPECT_THAT(complaint(kLeast + "settings.silence = 'nanms'"), HasSubstr("must be a time"));
  EXPECT_THAT(complaint(kLeast + "settings.silence = '100ms'"), HasSubstr("twice 'heartbeat'"));
  EXPECT_THAT(complaint(kLeast + "settings.summary_policy = 'best'"), HasSubstr("merged, exact, flood"));
  EXPECT_THAT(complaint(kLeast + "settings.planted = true"), HasSubstr("'planted' is not a setting"));
}

}  // namespace
}  // namespace weir::deploy
