#include <gmock/gmock.h>

#include "bacnet/site.h"
#include "clients/devices/bacnet/values.h"

namespace grove::bacnet::simulated {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

Datum datum_in(std::string_view digits) { return TagReader(hex(digits)).datum(); }

TEST(BacnetCodec, ReadsEveryKindOfNumber) {
  for (const auto& [digits, text] : {std::pair{"44 41b0cccd", "22.1"},
                                     {"55 08 bfc0000000000000", "-0.125"},
                                     {"24 ffffffff", "4294967295"},
                                     {"31 ff", "-1"},
                                     {"33 7fffff", "8388607"},
                                     {"91 01", "1"},
                                     {"11", "1"},
                                     {"10", "0"}}) {
    const PropertyValue answer{{}, datum_in(digits)};
    EXPECT_EQ(value_of({&answer, 1}).text, text);
  }
  for (const char* const digits : {"00", "73 00 3132", "0e 21 01 0f"}) {
    const PropertyValue answer{{}, datum_in(digits)};
    EXPECT_FALSE(value_of({&answer, 1}).is_good) << digits;
  }
}

TEST(BacnetCodec, ReadsNamesInEachCharacterSet) {
  for (const char* const digits :
       {"74 00 42c3bc", "73 00 42fc", "73 05 42fc", "75 05 04 004200fc", "75 09 03 00000042000000fc"})
    EXPECT_EQ(datum_in(digits), Datum(std::string("Bü"))) << digits;
}

TEST(BacnetCodec, RefusesValuesOfTheWrongSize) {
  for (const char* const digits : {"43 000000", "44 00", "20", "25 09 000000000000000001", "75 ff ffffffff",
                                   "70", "80", "0e 0e 0f", "0f"})
    EXPECT_THROW(datum_in(digits), MalformedInput) << digits;
}

TEST(BacnetCodec, AForwardedFrameIsFromItsOriginAndNotFromTheBbmd) {
  const Bytes datagram = hex("81 04 0016 0a000005 bac1 01 28 ffff00 07d1 01 0c fe 10 08");
  const Frame frame = read_frame({1}, datagram);
  EXPECT_EQ(describe(frame.source), "10.0.0.5:47809 network 2001 MAC 12");
  EXPECT_EQ(Bytes(frame.message.begin(), frame.message.end()), hex("10 08"));
}

TEST(BacnetClient, TakesOnlyTheAnswerToItsRequest) {
  Site site(0x11);
  std::vector<Answer> answers;
  const Property asked{{0, 3}};
  site.client.ask(&site, {{5}, 7, {12}}, read_request({&asked, 1}), second,
                  [&](Answer answer) { answers.push_back(std::move(answer)); });
  site.run_for(1);
  const Bytes right = hex("81 0a 0018 01 08 0007 01 0c 30 11 0c 0c 00000003 19 55 3e 21 2a 3f");
  for (std::size_t place = 0; place < right.size() - 3; ++place) {
    Bytes wrong = right;
    wrong[place] ^= place == 1 ? 1 : 8;
    site.client.on_datagram({5}, wrong);
    ASSERT_TRUE(answers.empty()) << place;
  }
  site.client.on_datagram({6}, right);
  site.client.on_datagram({5, 47'809}, right);
  EXPECT_TRUE(answers.empty());
  site.client.on_datagram({5}, right);
  site.client.on_datagram({5}, right);
  ASSERT_EQ(answers.size(), 1);
  EXPECT_EQ(answers[0].values.at(0).datum, Datum(std::uint64_t{42}));
}

TEST(BacnetPoint, TakesTheSpellingsOfOtherTools) {
  for (const char* const object : {"multi-state-value:3", "multiStateValue:3", "MULTISTATE_VALUE,3", "MSV:3"})
    EXPECT_EQ(point_of({{"bacnet_object", object}}, {{"bacnet_host", "10.0.0.1"}})->object,
              (ObjectId{19, 3}));
  EXPECT_EQ(point_of({{"bacnet_object", "AI 3"}, {"bacnet_vendor", "any"}}), std::nullopt);
  EXPECT_EQ(point_of({{"bacnet_object", "ai:3"},
                      {"bacnet_host", "auto"},
                      {"bacnet_device", "9"},
                      {"bacnet_cov", "Yes"}}),
            (Point{{.instance = 9}, {0, 3}, true, 60 * second}));
}

TEST(BacnetPoint, NamesTheTagThatIsWrong) {
  for (const Tags::value_type& wrong :
       std::initializer_list<Tags::value_type>{{"bacnet_host", "ahu.example"},
                                               {"bacnet_host", "10.0.0.1:70000"},
                                               {"bacnet_host", "auto"},
                                               {"bacnet_object", "schedule:1"},
                                               {"bacnet_object", "ai:4194303"},
                                               {"bacnet_object", "ai"},
                                               {"bacnet_network", "7"},
                                               {"bacnet_mac", "255"},
                                               {"bacnet_poll_s", "0"},
                                               {"bacnet_cov", "maybe"},
                                               {"bacnet_pol_s", "1"}}) {
    EXPECT_THAT([&] { point_of({wrong}, {{"bacnet_host", "10.0.0.1"}, {"bacnet_object", "ai:1"}}); },
                ThrowsMessage<UserError>(HasSubstr(wrong.first)));
  }
}

}  // namespace
}  // namespace grove::bacnet::simulated
