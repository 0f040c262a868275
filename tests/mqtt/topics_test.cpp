#include "clients/devices/mqtt/topics.h"

#include <gmock/gmock.h>

#include "base/errors.h"

namespace grove::mqtt {
namespace {

using testing::ElementsAre;

TEST(Topics, WildcardsMatchWholeLevels) {
  for (const char* filter : {"a/b", "a/+", "+/+", "#", "a/#", "a/b/#", "$share/group/a/+"}) {
    EXPECT_TRUE(matches(filter, "a/b")) << filter;
  }
  for (const char* filter : {"a", "a/", "a/b/", "a/b/+", "+", "a/bc", "/a/b", "$share/a/b"}) {
    EXPECT_FALSE(matches(filter, "a/b")) << filter;
  }
  EXPECT_TRUE(matches("+/a/+", "/a/"));
  EXPECT_FALSE(matches("#", "$SYS/uptime"));
  EXPECT_TRUE(matches("$SYS/#", "$SYS/uptime"));
}

TEST(Topics, BadFiltersAreRefused) {
  for (const char* filter : {"", "a/#/b", "a+", "a/b#", "$share/", "$share/g", "$share/g/", "$share/+/a"}) {
    EXPECT_THROW(check_filter(filter), UserError) << filter;
  }
  EXPECT_THROW(check_filter(std::string(max_text_bytes + 1, 'a')), UserError);
  EXPECT_NO_THROW(check_filter("$share/g/+/a/#"));
  EXPECT_THROW(check_topic("a/+"), UserError);
}

TEST(Topics, OnlyFiltersThatOverlapAreMerged) {
  EXPECT_THAT(without_overlaps({"a/+", "a/+/+", "b/#", "$SYS/#"}),
              ElementsAre("a/+", "a/+/+", "b/#", "$SYS/#"));
  EXPECT_THAT(without_overlaps({"a/b", "a/#", "a"}), ElementsAre("a/#"));
  EXPECT_THAT(without_overlaps({"c/d", "a/+", "+/b"}), ElementsAre("+/+"));
  EXPECT_THAT(without_overlaps({"$share/g/a/+", "a/#"}), ElementsAre("$share/g/a/#"));
}

}  // namespace
}  // namespace grove::mqtt
