#include "gateway/hosts/key_exchange.h"

#include <gmock/gmock.h>

#include "gateway/hosts/greeting.h"
#include "gateway/hosts/parcels.h"

namespace grove::gateway {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::ThrowsMessage;
using enum KeyExchange::Verdict;

// TLS has shown the key of "first".
struct End {
  explicit End(bool is_dialler) : exchange({1, 2, 3}, is_dialler, "first") {
    keys.set_chosen({"first", "second"});
  }

  std::optional<KeyExchange::News> review() {
    keys.read_keys(exchange.demanded());
    return exchange.review(keys);
  }

  std::map<std::string, std::string> files{{"first", "one"}, {"second", "two"}};
  SegmentKeys keys{[this](const std::string& segment) {
    return files.contains(segment) ? std::optional(files.at(segment)) : std::nullopt;
  }};
  KeyExchange exchange;
};

struct KeyExchangeTest : testing::Test {
  KeyExchange::Verdict settle() {
    for (int turn = 0; turn < 5; ++turn) {
      if (const auto news = a.review()) b.exchange.hear(*news);
      if (const auto news = b.review()) a.exchange.hear(*news);
    }
    EXPECT_EQ(a.exchange.outcome(), b.exchange.outcome());
    return a.exchange.outcome();
  }

  End a{true};
  End b{false};
};

TEST_F(KeyExchangeTest, AKeyIsNeededOnlyOnceItsSegmentIsGained) {
  b.files.erase("second");
  EXPECT_EQ(settle(), accepted);
  EXPECT_THAT(a.exchange.unproved(), ElementsAre("second"));
  a.keys.gain("second");
  EXPECT_EQ(settle(), refused);
  b.files["second"] = "two";
  EXPECT_EQ(settle(), accepted);
  EXPECT_THAT(a.exchange.unproved(), IsEmpty());
}

TEST_F(KeyExchangeTest, AHostLearnsOfAGainedSegmentThatItDoesNotServe) {
  b.keys.set_chosen({"first"});
  a.keys.gain("second");
  EXPECT_EQ(settle(), accepted);
  EXPECT_THAT(b.keys.gained(), ElementsAre("second"));
}

TEST_F(KeyExchangeTest, AReplacedKeyPartsTheHostsUntilBothHaveTheNewOne) {
  a.keys.gain("second");
  ASSERT_EQ(settle(), accepted);
  a.files["second"] = "new";
  EXPECT_EQ(settle(), refused);
  b.files["second"] = "new";
  EXPECT_EQ(settle(), accepted);
}

TEST_F(KeyExchangeTest, AKeyThatBecomesUnreadableLetsNobodyIn) {
  a.keys.gain("second");
  b.files.erase("second");
  ASSERT_EQ(settle(), refused);
  a.files.erase("second");
  EXPECT_EQ(settle(), refused);
}

TEST_F(KeyExchangeTest, NeitherItsOwnProofNorSilencePasses) {
  a.keys.gain("second");
  KeyExchange::News echo = a.review().value();
  echo.verdict = accepted;
  a.exchange.hear(echo);
  a.review();
  EXPECT_EQ(a.exchange.outcome(), refused);
  a.exchange.hear({.verdict = accepted});
  a.review();
  EXPECT_EQ(a.exchange.outcome(), undecided);
}

TEST(ParcelReader, ReadsAStreamThatIsCutAnywhere) {
  Bytes stream;
  for (const Parcel& parcel :
       {Parcel{false, as_bytes("abc")}, {true, as_bytes("keys")}, {false, as_bytes("de")}}) {
    ByteWriter(stream).raw(parcel.header());
    ByteWriter(stream).raw(parcel.content);
  }
  for (std::size_t cut = 0; cut <= stream.size(); ++cut) {
    ParcelReader reader;
    std::string text;
    for (ByteView part : {ByteView(stream).first(cut), ByteView(stream).subspan(cut)}) {
      while (const std::optional<Parcel> parcel = reader.next(part)) {
        const std::string content(as_text(parcel->content));
        text += parcel->is_about_keys ? "<" + content + ">" : content;
      }
    }
    EXPECT_EQ(text, "abc<keys>de") << cut;
  }
}

TEST(Greeting, OneOfAnEarlierReleaseIsRefusedByItsVersion) {
  // 0.8.0 names no version. 0.9.0 names 7, and then whether it asks for keys.
  for (const Bytes& rest : {Bytes{}, Bytes{7, 1}}) {
    Bytes greeting{0, 5, 1, 'a', 1, 'b', 0};
    ByteWriter(greeting).raw(rest);
    greeting.front() = static_cast<std::uint8_t>(greeting.size() - 1);
    Bytes begun;
    ByteView bytes = greeting;
    EXPECT_THAT([&] { gather_greeting(begun, bytes); },
                ThrowsMessage<MalformedInput>(HasSubstr("another release")));
  }
}

}  // namespace
}  // namespace grove::gateway
