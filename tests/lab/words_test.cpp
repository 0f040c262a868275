#include <gmock/gmock.h>

#include "base/errors.h"
#include "io/deploy/files.h"
#include "lab/cluster/lab.h"
#include "support/temporary_folder.h"

namespace grove::lab {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;
using Words = std::vector<std::string>;

TEST(FaultWords, ComeBackAsTheyWereWritten) {
  for (const Words& words : std::vector<Words>{{"kill", "f 1"},
                                               {"heal"},
                                               {"cut-from", "a", "b"},
                                               {"rate", "bus", "0.5"},
                                               {"rate", "a", "b", "10"}}) {
    EXPECT_EQ(to_words(parse_fault(words)), words);
  }
}

TEST(FaultWords, WrongOnesAreRefused) {
  for (const Words& words : std::vector<Words>{{},
                                               {"explode", "a"},
                                               {"kill"},
                                               {"kill", "a", "b"},
                                               {"cut", ""},
                                               {"rate", "10"},
                                               {"rate", "a", "nan"},
                                               {"rate", "a", "0"},
                                               {"rate", "a", "1x"}}) {
    EXPECT_THROW(parse_fault(words), UserError) << testing::PrintToString(words);
  }
}

TEST(Hosts, AFileAsPeopleSaveItEqualsAList) {
  const TemporaryFolder root;
  replace_file(root.path() / "hosts",
               "\xEF\xBB\xBF# racks, in order\r\none \r\n\r\n10.0.0.2# spare\r\nthree");
  EXPECT_THAT(read_hosts(root.path() / "hosts"), ElementsAre("one", "10.0.0.2", "three"));
  EXPECT_THAT(read_hosts("one, 10.0.0.2,three"), ElementsAre("one", "10.0.0.2", "three"));
}

TEST(Hosts, WrongListsAreRefusedWithTheCause) {
  EXPECT_THAT([] { read_hosts("a,b,a"); }, ThrowsMessage<UserError>(HasSubstr("twice")));
  EXPECT_THAT([] { read_hosts("a:22"); }, ThrowsMessage<UserError>(HasSubstr("not a host name")));
  EXPECT_THAT([] { read_hosts(","); }, ThrowsMessage<UserError>(HasSubstr("from 1 to 1000")));
  EXPECT_THAT([] { read_hosts("./missing"); }, ThrowsMessage<UserError>(HasSubstr("No such file")));
}

}  // namespace
}  // namespace grove::lab
