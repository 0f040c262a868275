#include <fmt/format.h>
#include <gmock/gmock.h>

#include <protozero/pbf_writer.hpp>
#include <random>

#include "clients/devices/sparkplug/host.h"

namespace grove::sparkplug {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

struct Sent {
  std::string name;
  std::uint64_t alias = 0;
  std::uint64_t value = 0;
  std::uint32_t data_type = 0;
  std::string unit;
};

constexpr std::uint32_t int16 = 2;
constexpr std::uint32_t uint64 = 8;

std::string encode(std::uint64_t sequence, const std::vector<Sent>& metrics,
                   std::optional<Micros> sent_at = {}) {
  std::string bytes;
  protozero::pbf_writer payload(bytes);
  if (sent_at) payload.add_uint64(1, *sent_at / millisecond);
  payload.add_uint64(3, sequence % 256);
  for (const auto& [name, alias, value, data_type, unit] : metrics) {
    protozero::pbf_writer metric(payload, 2);
    if (!name.empty()) metric.add_string(1, name);
    metric.add_uint64(2, alias);
    metric.add_uint64(11, value);
    if (data_type != 0) metric.add_uint32(4, data_type);
    if (unit.empty()) continue;
    protozero::pbf_writer properties(metric, 9);
    properties.add_string(1, "engUnit");
    protozero::pbf_writer(properties, 2).add_string(8, unit);
  }
  return bytes;
}

// One node, g/n, and a disk for the notes.
class SparkplugHost : public testing::Test, protected Host::Listener {
 protected:
  void send(const std::string& type, std::uint64_t sequence, const std::vector<Sent>& metrics) try {
    receive(type, encode(sequence, metrics, node_clock));
  } catch (const MalformedInput&) {
    events.emplace_back("refused");
  }
  void receive(const std::string& type, std::string_view bytes) {
    const std::string topic = fmt::format("spBv1.0/g/{}/n{}", type, type.starts_with('D') ? "/d" : "");
    host.receive({topic, bytes, is_at_qos_0}, now, *this);
  }
  std::vector<std::string> tend_after(Micros pause) {
    now.steady += pause;
    return host.tend(now, *this);
  }
  void store() {
    Host::Note note = host.take_note();
    if (note.replaces) notes.clear();
    notes.push_back(std::move(note.bytes));
  }
  void restart() {
    store();
    host = {};
    host.restore(notes);
    host.connect(now.steady, are_losses_told);
  }
  // From the notes of 0.3.0, which has read a birth, and keeps this many messages for the next.
  void upgrade(int waiting_count) {
    Bytes note;
    const auto add = [&](int kind, std::uint64_t number, std::string_view bytes) {
      ByteWriter out(note);
      out.number(kind);
      out.text("g/n");
      out.number(number);
      out.text(bytes);
    };
    add(1, 0, encode(0, {{"t", 1, 5}}));
    add(3, 2, "");
    for (int count = 0; count < waiting_count; ++count)
      add(2, now.unix_time, encode(2 + count, {{"", 1, 6}}));
    Bytes position;
    ByteWriter out(position);
    out.number(waiting_count == 0 ? 2 : 3 + waiting_count);
    out.number(now.unix_time);
    add(0, waiting_count == 0 ? 2 : 3, as_text(position));
    host = {};
    host.restore({&note, 1});
    notes = {host.take_note(true).bytes};
    restart();
  }
  std::vector<std::string> heard() { return std::exchange(events, {}); }

  Host host;
  bool is_at_qos_0 = true;
  bool are_losses_told = true;
  std::optional<Micros> node_clock;
  std::optional<Micros> died_at;
  Host::Now now{second, 1'800'000'000 * second};
  std::vector<Bytes> notes;
  std::vector<std::string> events;
  std::vector<std::string> unread;
  std::set<std::string> unheard;
  bool followed_deafness = false;

 private:
  bool has_sensors_under(std::string_view) override { return true; }
  void on_value(const Host::Origin& origin, const Value& value) override {
    followed_deafness = origin.follows_deafness;
    events.push_back(
        fmt::format("{}={}{}", value.name, value.problem.empty() ? value.text : "?", value.unit));
  }
  void on_dead(std::string_view, std::string_view metric, std::optional<Micros> unix_time) override {
    died_at = unix_time;
    if (metric != "bdSeq") events.push_back(fmt::format("{} dead", metric));
  }
  void on_stranger_dead(std::string_view publisher, std::optional<Micros>) override {
    events.push_back(fmt::format("all of {} dead", publisher));
  }
  bool on_unread(std::string_view publisher, std::optional<Micros> unix_time) override {
    died_at = unix_time;
    unread.emplace_back(publisher);
    return true;
  }
  void on_unheard(std::string_view, std::string_view metric) override { unheard.emplace(metric); }
  void on_refused(std::string_view, std::string_view) override { events.emplace_back("given up"); }
  void on_warning(const std::string&) override {}
};

TEST_F(SparkplugHost, TheSequenceWrapsWithoutAGap) {
  send("NBIRTH", 0, {{"t", 1}});
  for (std::uint64_t sequence = 1; sequence < 600; ++sequence) send("NDATA", sequence, {{"", 1}});
  EXPECT_EQ(heard().size(), 600);
  EXPECT_THAT(tend_after(0), IsEmpty());
}

TEST_F(SparkplugHost, AGapOrALossEndsValuesAtTheLastMessageBeforeIt) {
  for (const bool is_gap : {false, true}) {
    node_clock = now.unix_time;
    send("NBIRTH", 0, {{"t", 1, 21}});
    node_clock = now.unix_time += 20 * second;
    is_gap ? send("NDATA", 2, {}) : host.note_loss(*this);
    EXPECT_EQ(died_at, now.unix_time - 20 * second + 1);
  }
}

TEST_F(SparkplugHost, ASessionThatWasLostLeavesTheAbsenceToTheNextBirth) {
  send("NBIRTH", 0, {{"t", 1, 21}});
  restart();
  host.note_loss(*this);
  tend_after(5 * second);
  EXPECT_TRUE(host.awaits_births());
  send("NBIRTH", 0, {{"t", 1, 30}});
  EXPECT_TRUE(followed_deafness);
  EXPECT_FALSE(host.awaits_births());
}

TEST_F(SparkplugHost, WhatIsNotBornAfterAnAbsenceLosesIt) {
  for (const bool node_answers : {true, false}) {
    send("NBIRTH", 0, {{"own", 1}});
    send("DBIRTH", 1, {{"t", 2}});
    restart();
    if (node_answers) send("NBIRTH", 0, {{"own", 1}});
    tend_after(0);
    EXPECT_TRUE(host.awaits_births());
    tend_after(Host::birth_patience);
    EXPECT_FALSE(host.awaits_births());
    EXPECT_EQ(unheard.erase("t"), 1);
    EXPECT_EQ(unheard.contains("own"), !node_answers);
  }
}

TEST_F(SparkplugHost, ABirthAtQos0OutlastsOnlyACleanLeaveWithAQueue) {
  for (const bool is_clean : {false, true}) {
    for (const bool was_queued : {false, true}) {
      node_clock = now.unix_time - 100 * second;
      send("NBIRTH", 0, {{"t", 1, 5}});
      if (is_clean) host.note_clean_leave();
      now.unix_time += 10 * second;
      restart();
      *node_clock += (was_queued ? 5 : 10) * second;
      send("NDATA", 1, {{"", 1, 6}});
      EXPECT_EQ(heard().back(), is_clean && was_queued ? "t=6" : "refused");
    }
  }
}

TEST(SparkplugDefinitions, ALongNameOrUnitIsNotRepeatedWithoutLimit) {
  for (std::string Metric::* const text : {&Metric::name, &Metric::unit}) {
    Payload birth;
    Metric& outer = birth.metrics.emplace_back(Metric{.name = "outer", .is_template = true});
    for (int member = 0; member < 1000; ++member) outer.members.push_back({.name = std::to_string(member)});
    EXPECT_NO_THROW(Definitions{birth});
    outer.*text = std::string(60'000, 'x');
    EXPECT_THROW(Definitions{birth}, MalformedInput);
  }
}

TEST_F(SparkplugHost, ABirthThatAnOldReleaseStoredReadsABacklogAtQos1) {
  upgrade(0);
  send("NDATA", 1, {{"", 1, 6}});
  EXPECT_THAT(heard(), ElementsAre("t dead", "refused"));
  is_at_qos_0 = false;
  upgrade(0);
  send("NDATA", 1, {{"", 1, 6}});
  EXPECT_THAT(heard(), ElementsAre("t=6"));
}

TEST_F(SparkplugHost, DataThatAnOldReleaseKeptWaitingGetsItsVerdictOnce) {
  for (const bool is_born_first : {false, true}) {
    upgrade(2);
    if (is_born_first) send("NBIRTH", 0, {});
    tend_after(0);
    EXPECT_THAT(heard(), ElementsAre("t dead", "given up", "given up"));
    restart();
    tend_after(0);
    EXPECT_THAT(heard(), IsEmpty());
  }
}

class SparkplugFailover : public SparkplugHost {
 protected:
  SparkplugFailover() {
    host.set_peers(peers[0]);
    other.set_peers(peers[1]);
  }
  void be_born(Micros ahead, const std::vector<Sent>& metrics) {
    node_clock = now.unix_time + ahead;
    send("NBIRTH", 0, metrics);
    heard();
  }
  void change_broker() { std::swap(host, other); }

  std::vector<Peers> peers = Peers::among(2);
  Host other;
};

TEST_F(SparkplugFailover, ALateDeathEndsOnlyWhatTheLaterBirthLacks) {
  be_born(0, {{"t", 1, 5}, {"gone", 2, 5}});
  store();
  change_broker();
  be_born(second, {{"t", 1, 6}});
  change_broker();
  host = {};
  host.set_peers(peers[0]);
  host.restore(notes);
  send("NDEATH", 0, {});
  EXPECT_THAT(heard(), ElementsAre("gone dead"));
  change_broker();
  send("NDEATH", 0, {});
  EXPECT_THAT(heard(), ElementsAre("t dead"));
}

TEST_F(SparkplugFailover, AnOldBirthThatComesLateHasTheLivingOneRenewed) {
  be_born(second, {{"t", 1, 6}});
  change_broker();
  be_born(0, {{"t", 1, 5}});
  EXPECT_THAT(other.tend(now, *this), ElementsAre("g/n"));
  send("NDEATH", 0, {});
  EXPECT_THAT(heard(), ElementsAre("t dead")) << "the node's clock may have gone back";
  EXPECT_TRUE(other.needs_tending());
}

TEST_F(SparkplugFailover, BridgedBrokersEachEndTheSameBirth) {
  for (int broker = 0; broker < 2; ++broker, change_broker()) be_born(0, {{"t", 1, 5}});
  EXPECT_FALSE(host.needs_tending() || other.needs_tending());
  send("NDEATH", 0, {});
  EXPECT_THAT(heard(), ElementsAre("t dead"));
}

TEST_F(SparkplugHost, ADeadNodesSilenceEndsNoHoldsAgain) {
  send("NBIRTH", 0, {{"t", 1, 5}});
  send("NDEATH", 0, {});
  EXPECT_THAT(heard(), ElementsAre("t=5", "t dead"));
  restart();
  tend_after(2 * Host::birth_patience);
  EXPECT_THAT(heard(), IsEmpty());
}

TEST_F(SparkplugHost, NoBirthReadsDataAfterAGap) {
  send("NBIRTH", 0, {{"t", 1, 5}});
  send("NDATA", 2, {{"", 1, 6}});
  EXPECT_THAT(tend_after(0), ElementsAre("g/n"));
  EXPECT_THAT(tend_after(millisecond), IsEmpty());
  tend_after(100 * Host::birth_patience);
  send("NDATA", 3, {{"t", 1, 7}});
  send("NBIRTH", 0, {{"u", 1, 8}});
  send("NDATA", 1, {{"", 1, 9}});
  EXPECT_THAT(heard(), ElementsAre("t=5", "t dead", "refused", "refused", "u=8", "u=9"));
}

TEST_F(SparkplugHost, DataThatIsNotReadEndsItsPublishersHolds) {
  send("NDATA", 1, {{"", 1, 6}});
  send("NBIRTH", 0, {{"own", 1, 1}});
  send("DBIRTH", 1, {{"t", 2, 5}});
  EXPECT_THROW(receive("DDATA", "\xff"), MalformedInput);
  send("DDATA", 3, {{"", 2, 7}});
  EXPECT_THAT(heard(), ElementsAre("refused", "own=1", "t=5", "t=7"));
  EXPECT_THAT(unread, ElementsAre("g/n", "g/n/d"));
  EXPECT_THAT(tend_after(0), ElementsAre("g/n"));
}

TEST_F(SparkplugHost, ANamedMetricNeedsItsBirthForItsType) {
  send("NDATA", 1, {{"t", 1, 65'531}});
  send("NBIRTH", 0, {{"t", 1, 65'531, int16}, {"untyped", 2, 65'531}});
  send("NDATA", 1, {{"t", 1, 65'530}, {"new", 3, 1}});
  EXPECT_THAT(heard(), ElementsAre("refused", "t=-5", "untyped=?", "t=-6", "new=?"));
}

TEST_F(SparkplugHost, AnAliasThatDoesNotFitEndsTheBirth) {
  for (const Sent& odd : {Sent{"", 2, 6}, Sent{"u", 1, 6}}) {
    send("NBIRTH", 0, {{"t", 1, 5}});
    send("NDATA", 1, {{"", 1, 6}, odd});
    send("NDATA", 2, {{"", 1, 7}});
    EXPECT_THAT(heard(), ElementsAre("t=5", "t dead", "refused", "refused"));
  }
}

TEST_F(SparkplugHost, ADevicesBirthEndsWithItsDeathAndWithItsNodesBirth) {
  send("NBIRTH", 0, {});
  send("DBIRTH", 1, {{"t", 1, 5}});
  send("DDEATH", 2, {});
  send("DDATA", 3, {{"", 1, 6}});
  send("DBIRTH", 4, {{"t", 1, 7}});
  send("NBIRTH", 0, {});
  send("DDATA", 1, {{"", 1, 8}});
  EXPECT_THAT(heard(), ElementsAre("t=5", "t dead", "refused", "t=7", "t dead", "refused"));
}

TEST_F(SparkplugHost, AnUnreadableBirthEndsOnlyThatOfItsPublisher) {
  send("NBIRTH", 0, {{"own", 1, 1}});
  send("DBIRTH", 1, {{"t", 2, 5}});
  EXPECT_THROW(host.receive({.topic = "spBv1.0/g/DBIRTH/n/d", .is_too_large = true}, now, *this),
               MalformedInput);
  send("DDATA", 3, {{"", 2, 6}});
  send("NDATA", 4, {{"", 1, 2}});
  EXPECT_THAT(heard(), ElementsAre("own=1", "t=5", "t dead", "refused", "own=2"));
}

TEST_F(SparkplugHost, ABirthOutlastsAnAbsenceOnlyIfTheBrokerWouldHaveKeptTheNext) {
  const auto after_absence = [&](bool node_at_qos_0, bool device_at_qos_0, bool is_told) {
    is_at_qos_0 = node_at_qos_0;
    send("NBIRTH", 0, {});
    is_at_qos_0 = device_at_qos_0;
    send("DBIRTH", 1, {{"t", 1, 5}});
    are_losses_told = is_told;
    restart();
    send("DDATA", 2, {{"", 1, 6}});
    return heard().back();
  };
  EXPECT_EQ(after_absence(true, true, true), "refused");
  EXPECT_EQ(after_absence(true, false, true), "refused");
  EXPECT_EQ(after_absence(false, true, true), "refused");
  EXPECT_EQ(after_absence(false, false, false), "refused");
  EXPECT_EQ(after_absence(false, false, true), "t=6");
  host.note_loss(*this);
  send("DDATA", 3, {{"", 1, 7}});
  EXPECT_THAT(heard(), ElementsAre("t dead", "refused"));
}

TEST_F(SparkplugHost, ABirthInDoubtEndsAnyOtherThoughTheSequenceFits) {
  send("NBIRTH", 0, {{"t", 1, 5}});
  host.pass_over({"spBv1.0/g/NBIRTH/n", encode(0, {{"t", 1, 5}})}, now, *this);
  send("NDATA", 1, {{"", 1, 6}});
  host.pass_over({"spBv1.0/g/NBIRTH/n", encode(0, {{"u", 1, 7}})}, now, *this);
  send("NDATA", 2, {{"", 1, 8}});
  EXPECT_THAT(heard(), ElementsAre("t=5", "t=6", "t dead", "refused"));
}

TEST_F(SparkplugHost, AMessageInDoubtEndsTheValuesBeforeItWhenItWasSent) {
  const Micros sent_at = now.unix_time - 5 * second;
  const auto end_by = [&](const std::string& type, const std::string& bytes) {
    died_at = 0;
    host.pass_over({fmt::format("spBv1.0/g/{}/n", type), bytes}, now, *this);
    return died_at;
  };
  send("NBIRTH", 0, {{"t", 1, 5}});
  EXPECT_EQ(end_by("NDATA", encode(1, {{"", 1, 6}}, sent_at)), sent_at);
  EXPECT_EQ(end_by("NDATA", encode(2, {{"", 1, 6}}, now.unix_time + second)), std::nullopt);
  EXPECT_EQ(end_by("NDATA", "\xff"), std::nullopt);
  EXPECT_EQ(end_by("NBIRTH", encode(0, {{"t", 1, 7}}, sent_at)), sent_at);
  send("NBIRTH", 0, {{"t", 1, 5}});
  EXPECT_EQ(end_by("NDEATH", encode(0, {}, sent_at - second)), std::nullopt);
  EXPECT_EQ(end_by("NBIRTH", encode(0, {{"t", 1, 7}}, sent_at)), sent_at);
}

TEST_F(SparkplugHost, AnothersResendsCanBeFollowedOnlyFromTheirNodesBirth) {
  EXPECT_FALSE(host.can_follow("spBv1.0/g/NDATA/n"));
  EXPECT_FALSE(host.can_follow("spBv1.0/g/DBIRTH/n/d"));
  EXPECT_TRUE(host.can_follow("spBv1.0/g/NBIRTH/n"));
  EXPECT_TRUE(host.can_follow("spBv1.0/g/DDATA/n/d"));
  EXPECT_FALSE(host.can_follow("spBv1.0/g/NDATA/other"));
}

TEST_F(SparkplugHost, AUnitThatDataStatesOutlastsARestart) {
  is_at_qos_0 = false;
  send("NBIRTH", 0, {{"t", 1, 20, int16, "C"}});
  send("NDATA", 1, {{"", 1, 68, 0, "F"}});
  restart();
  send("NDATA", 2, {{"", 1, 69}});
  notes = {host.take_note(true).bytes};
  restart();
  send("NDATA", 3, {{"", 1, 70}});
  EXPECT_THAT(heard(), ElementsAre("t=20C", "t=68F", "t=69F", "t=70F"));
}

TEST_F(SparkplugHost, TheWillOfAnEarlierSessionEndsNoBirth) {
  is_at_qos_0 = false;
  send("NBIRTH", 0, {{"t", 1, 5}, {"bdSeq", 2, 8}});
  restart();
  send("NDEATH", 0, {{"bdSeq", 2, 7}});
  send("NDATA", 1, {{"", 1, 6}});
  send("NDEATH", 0, {{"bdSeq", 2, 8}});
  send("NDATA", 2, {{"", 1, 7}});
  EXPECT_THAT(heard(), ElementsAre("t=5", "t dead", "t=6", "t dead", "refused"));
}

TEST_F(SparkplugHost, AWillNumberedBelowItsBirthIsADeathUnlessTheNodeAnswers) {
  for (const bool answers : {true, false}) {
    send("NBIRTH", 0, {{"t", 1, 5}, {"bdSeq", 2, 1}});
    tend_after(60 * second);
    heard();
    send("NDEATH", 0, {{"bdSeq", 2, 0}});
    EXPECT_THAT(heard(), ElementsAre("t dead"));
    EXPECT_THAT(tend_after(0), ElementsAre("g/n"));
    if (answers) send("NDATA", 1, {{"", 1, 6}});
    tend_after(Host::birth_patience);
    EXPECT_EQ(heard(), std::vector<std::string>(answers ? 1 : 0, "t=6"));
    EXPECT_EQ(host.doubted(now.steady), std::vector<std::string>(answers ? 0 : 1, "g/n"));
  }
}

TEST_F(SparkplugHost, AnAliasWithAnotherDataTypeIsOfALostBirth) {
  send("NBIRTH", 0, {{"t", 1, 5, int16}, {"u", 2, 6, uint64}});
  heard();
  send("NDATA", 1, {{"", 1, 7, uint64}});
  EXPECT_THAT(heard(), testing::UnorderedElementsAre("t dead", "u dead", "refused"));
  EXPECT_THAT(tend_after(0), ElementsAre("g/n"));
}

TEST_F(SparkplugHost, TheWillOfALaterSessionIsADeath) {
  send("NBIRTH", 0, {{"t", 1, 5}, {"bdSeq", 2, 255}});
  send("NDEATH", 0, {{"bdSeq", 2, 3}});
  EXPECT_THAT(heard(), ElementsAre("t=5", "t dead"));
  EXPECT_THAT(tend_after(0), ElementsAre("g/n"));
}

TEST_F(SparkplugHost, ADeathHasItsTimeInAnyPrecision) {
  const Micros time = now.unix_time - 5 * second;
  for (const Micros stamp : {time / 1000, time, time * 1000}) {
    node_clock = stamp;
    send("NBIRTH", 0, {});
    send("DBIRTH", 1, {{"t", 1, 5}});
    send("DDEATH", 2, {});
    EXPECT_EQ(died_at, time);
  }
}

TEST_F(SparkplugHost, ADeathCountsThoughItsBirthIsNotKnown) {
  send("DDEATH", 5, {});
  send("NDATA", 6, {{"", 1, 6}});
  send("NDEATH", 0, {});
  EXPECT_THAT(heard(), ElementsAre("all of g/n/d dead", "refused", "all of g/n dead"));
}

TEST_F(SparkplugHost, ANodeThatDiedDuringARestartIsFoundDead) {
  send("NBIRTH", 0, {{"t", 1, 5}});
  restart();
  EXPECT_THAT(tend_after(0), ElementsAre("g/n"));
  tend_after(Host::birth_patience);
  EXPECT_THAT(heard(), ElementsAre("t=5", "t dead"));
}

// Each birth gives the two aliases at random, and data may be lost.
TEST_F(SparkplugHost, NoValueLandsUnderAnotherNameThroughLossesAndRestarts) {
  std::mt19937 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  is_at_qos_0 = false;
  const std::string padding(4000, 'p');
  std::vector<std::string> expected;
  std::uint64_t sequence = 0;
  std::uint64_t alias = 1;
  bool is_known = false;
  for (std::uint64_t value = 1; value < 5000; ++value) {
    if (random() % 5 == 0) {
      alias = 1 + random() % 2;
      send("NBIRTH", sequence = 0,
           {{"t", alias, 0, uint64}, {"u", 3 - alias, 0, uint64}, {"Node Control/" + padding, 3}});
      is_known = true;
    }
    if (random() % 10 == 0) {
      ++sequence;
      is_known = false;
    }
    send("NDATA", ++sequence, {{"", alias, value}});
    expected.push_back(is_known ? fmt::format("t={}", value) : "refused");
    random() % 100 == 0 ? restart() : store();
  }
  std::erase_if(events,
                [](const std::string& event) { return event.ends_with("=0") || event.ends_with("dead"); });
  EXPECT_EQ(events, expected);
  EXPECT_LT(notes.size(), expected.size() / 2);
}

TEST_F(SparkplugHost, DamagedPayloadsAreReadOrRefused) {
  std::mt19937 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  int refused = 0;
  for (int trial = 0; trial < 20'000; ++trial) {
    std::string bytes = encode(trial, {{"t", 1, 300}, {"", 2, 70'000}});
    for (int changes = 0; changes < 2; ++changes)
      bytes[random() % bytes.size()] = static_cast<char>(random());
    try {
      receive(trial % 3 == 0 ? "NBIRTH" : "NDATA", bytes);
    } catch (const MalformedInput&) {
      ++refused;
    }
  }
  EXPECT_GT(refused, 0);
  EXPECT_NO_THROW(restart());
}

}  // namespace
}  // namespace grove::sparkplug
