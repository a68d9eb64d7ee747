#include "runtime/disk/label.h"

#include <gmock/gmock.h>

#include "runtime/os/files.h"
#include "tests/support/scratch_folder.h"

namespace weir::disk {
namespace {

using testing::HasSubstr;

class ALabel : public testing::Test {
 protected:
  std::string refusal_of(std::string_view broker) {
    const auto verdict = check_label(folder, broker);
    return verdict ? "" : verdict.error().message;
  }

  os::ScratchFolder scratch;
  const std::filesystem::path folder = scratch.path();
};

TEST_F(ALabel, NamesTheClusterToItsOwnBrokerAndRefusesAnother) {
  EXPECT_EQ(*check_label(folder, "a1"), std::nullopt);
  ASSERT_FALSE(write_label(folder, {.cluster = 0xfedc'ba98'7654'3210, .broker = "a1"}));
  EXPECT_EQ(check_label(folder, "a1")->value().cluster, 0xfedc'ba98'7654'3210);
  EXPECT_THAT(refusal_of("a2"), HasSubstr("belongs to the broker a1"));
}

TEST_F(ALabel, OfAnotherFormatIsRefused) {
  ASSERT_FALSE(write_label(folder, {.format = 99, .broker = "a1"}));
  EXPECT_THAT(refusal_of("a1"), HasSubstr("is in format 99"));
}

TEST_F(ALabel, OfTheFormatBeforeIsAcceptedAndLeftAsItIs) {
  ASSERT_FALSE(write_label(folder, {.format = 4, .cluster = 7, .broker = "a1"}));
  EXPECT_EQ(check_label(folder, "a1")->value().cluster, 7);
  EXPECT_TRUE(check_label(folder, "a1")->value().predates_seals());
  EXPECT_THAT(*os::read_file(folder / "label"), HasSubstr("format 4"));
}

TEST_F(ALabel, ThatCannotBeReadIsAnError) {
  std::filesystem::create_directory(folder / "label");  // It can be opened, but not read.
  EXPECT_THAT(refusal_of("a1"), HasSubstr("cannot read"));
}

TEST_F(ALabel, ThatIsDamagedCountsAsNone) {
  ASSERT_FALSE(write_label(folder, {.cluster = 7, .broker = "a1"}));
  const std::string whole = *os::read_file(folder / "label");
  for (std::size_t bit = 0; bit < 8 * whole.size(); ++bit) {
    std::string flipped = whole;
    flipped[bit / 8] ^= 1 << bit % 8;
    for (const std::string& damaged : {flipped, whole.substr(0, bit / 8)}) {
      ASSERT_FALSE(os::replace_file(folder / "label", damaged));
      ASSERT_EQ(refusal_of("a1"), "");
      ASSERT_EQ(*check_label(folder, "a1"), std::nullopt);
    }
  }
}

}  // namespace
}  // namespace weir::disk
