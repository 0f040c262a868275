#include "protocol/collector/token_list.h"

#include <gtest/gtest.h>

namespace grove {
namespace {

using Kind = ChangeToken::Kind;

void reload(TokenList& list) {
  Bytes checkpoint;
  ByteWriter out(checkpoint);
  list.save(out);
  ByteReader in(checkpoint);
  list.load(in);
  EXPECT_TRUE(in.done());
}

TEST(TokenList, ACheckpointKeepsTagsAndSuspensions) {
  TokenList list;
  list.apply({Kind::add, "old", "1", {{"floor", "1"}}});
  list.enter_history(7);
  list.apply({Kind::add, "new", "2", {{"floor", "2"}, {"floor", "3"}, {"site", "a"}}});
  reload(list);
  list.enter_history(7);
  EXPECT_EQ(list.find("1"), nullptr);
  ASSERT_NE(list.find("2"), nullptr);
  EXPECT_EQ(list.find("2")->tags, (TagChoice{{"floor", {"2", "3"}}, {"site", {"a"}}}));
  list.apply({Kind::resume});
  EXPECT_NE(list.find("1"), nullptr);
}

TEST(TokenList, ACheckpointEndsStreamsSinceItMaySkipARevocation) {
  TokenList list;
  list.apply({Kind::add, "acme", "1", {{"floor", "1"}}});
  const std::stop_token stream = list.find("1")->withdrawal.get_token();
  reload(list);
  EXPECT_TRUE(stream.stop_requested());
}

TEST(TokenList, ANameThatReturnsRevivesNoToken) {
  TokenList list;
  list.apply({Kind::add, "acme", "1", {{"floor", "1"}}});
  list.apply({Kind::revoke, "acme"});
  list.apply({Kind::add, "acme", "2", {{"floor", "1"}}});
  EXPECT_EQ(list.find("1"), nullptr);
  EXPECT_NE(list.find("2"), nullptr);
}

}  // namespace
}  // namespace grove
