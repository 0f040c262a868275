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
};

std::string encode(std::uint64_t sequence, const std::vector<Sent>& metrics) {
  std::string bytes;
  protozero::pbf_writer payload(bytes);
  payload.add_uint64(3, sequence % 256);
  for (const auto& [name, alias, value] : metrics) {
    protozero::pbf_writer metric(payload, 2);
    if (!name.empty()) metric.add_string(1, name);
    metric.add_uint64(2, alias);
    metric.add_uint64(11, value);
  }
  return bytes;
}

// One node, g/n, and a disk for the notes.
class SparkplugHost : public testing::Test, Host::Listener {
 protected:
  void send(const std::string& type, std::uint64_t sequence, const std::vector<Sent>& metrics) {
    receive(type, encode(sequence, metrics));
  }
  void receive(const std::string& type, std::string_view bytes) {
    host.receive({fmt::format("spBv1.0/g/{}/n", type), bytes}, now, *this);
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
    host.connect(now.steady);
  }
  std::vector<std::string> heard() { return std::exchange(events, {}); }

  Host host;
  Host::Now now{second, 1'800'000'000 * second};
  std::vector<Bytes> notes;
  std::vector<std::string> events;

 private:
  bool has_sensors_under(std::string_view) override { return true; }
  void on_value(const Host::Origin&, const Value& value) override {
    events.push_back(fmt::format("{}={}", value.name, value.text));
  }
  void on_dead(std::string_view, std::string_view metric, Micros) override {
    if (metric != "bdSeq") events.push_back(fmt::format("{} dead", metric));
  }
  void on_doubt() override {}
  void on_warning(const std::string&) override {}
};

TEST_F(SparkplugHost, TheSequenceWrapsWithoutAGap) {
  send("NBIRTH", 0, {{"t", 1}});
  for (std::uint64_t sequence = 1; sequence < 600; ++sequence) send("NDATA", sequence, {{"", 1}});
  EXPECT_EQ(heard().size(), 600);
  EXPECT_THAT(tend_after(0), IsEmpty());
}

TEST_F(SparkplugHost, ANodeThatIgnoresRequestsIsReadByItsLastBirth) {
  send("NBIRTH", 0, {{"t", 1, 5}});
  send("NDATA", 2, {{"", 1, 6}});
  EXPECT_THAT(tend_after(0), ElementsAre("g/n"));
  EXPECT_THAT(tend_after(millisecond), IsEmpty());
  EXPECT_THAT(heard(), ElementsAre("t=5"));
  tend_after(Host::birth_patience);
  send("NDATA", 3, {{"", 1, 7}});
  EXPECT_THAT(heard(), ElementsAre("t=6", "t=7"));
  tend_after(Host::birth_patience);
  EXPECT_FALSE(host.needs_tending());
}

TEST_F(SparkplugHost, OnlyTheWillOfThePresentSessionIsADeath) {
  send("NBIRTH", 0, {{"t", 1, 5}, {"bdSeq", 2, 8}});
  restart();
  send("NDEATH", 0, {{"bdSeq", 2, 7}});
  EXPECT_THAT(heard(), ElementsAre("t=5"));
  send("NDATA", 9, {{"", 1, 6}});
  send("NDEATH", 0, {{"bdSeq", 2, 8}});
  EXPECT_THAT(heard(), ElementsAre("t=6", "t dead"));
}

TEST_F(SparkplugHost, ANodeThatDiedDuringARestartIsFoundDead) {
  send("NBIRTH", 0, {{"t", 1, 5}});
  restart();
  EXPECT_THAT(tend_after(0), ElementsAre("g/n"));
  tend_after(Host::birth_patience);
  EXPECT_THAT(heard(), ElementsAre("t=5", "t dead"));
}

TEST_F(SparkplugHost, WaitingDataIsBoundedInSizeAndTime) {
  const std::vector<Sent> large = {{std::string(Host::max_waiting_bytes / 2, 'x'), 1}};
  send("NDATA", 1, large);
  EXPECT_THROW(send("NDATA", 2, large), MalformedInput);
  tend_after(Host::first_birth_patience - 1);
  EXPECT_TRUE(host.has_waiting_data());
  tend_after(1);
  EXPECT_FALSE(host.has_waiting_data());
  EXPECT_EQ(heard().size(), 1);
  send("NDATA", 3, {{"", 1, 6}});
  EXPECT_THAT(heard(), ElementsAre("#1=6"));
}

TEST_F(SparkplugHost, EachValueCountsOnceUnderItsNameThroughGapsAndRestarts) {
  std::mt19937 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  const std::string padding(4000, 'p');
  std::vector<std::string> expected;
  std::uint64_t sequence = 0;
  const auto be_born = [&] { send("NBIRTH", sequence = 0, {{"t", 1}, {"Node Control/" + padding, 2}}); };
  for (std::uint64_t value = 1; value < 5000; ++value) {
    sequence += random() % 10 == 0 ? 2 : 1;
    send("NDATA", sequence, {{"", 1, value}});
    expected.push_back(fmt::format("t={}", value));
    random() % 100 == 0 ? restart() : store();
    if (random() % 5 == 0) be_born();
  }
  be_born();
  std::erase_if(events, [](const std::string& event) { return event == "t=0" || event.ends_with("dead"); });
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
