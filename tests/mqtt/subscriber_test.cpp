#include "clients/devices/mqtt/subscriber.h"

#include <gmock/gmock.h>

#include <random>
#include <utility>

#include "model_broker/model_broker.h"

namespace grove::mqtt {
namespace {

using testing::ElementsAre;
using testing::Field;
using testing::HasSubstr;
using testing::IsEmpty;
using enum ModelBroker::Ids;

// A subscriber with its disk, a broker, and the bytes between them.
class Rig : public Subscriber::Listener {
 public:
  explicit Rig(ModelBroker::Habits habits = {}, std::vector<std::string> first_filters = {"site/#"})
      : broker(habits), filters(std::move(first_filters)) {
    restart();
    settle();
  }

  void restart() {
    subscriber.emplace(
        SubscriberSettings{.login = {"id"}, .filters = filters, .state_filters = state_filters}, seed);
    subscriber->restore(notes, format_1_receipts);
    reconnect();
  }
  void reconnect(bool may_be_retired = false) {
    broker.lose_connection();
    upward.clear();
    subscriber->connect(now, upward, may_be_retired);
  }
  void run_subscriber(std::size_t max_bytes = SIZE_MAX) {
    const ByteView input = ByteView(broker.output).first(std::min(max_bytes, broker.output.size()));
    const auto consumed = static_cast<std::ptrdiff_t>(subscriber->receive(input, true, now, *this));
    broker.output.erase(broker.output.begin(), broker.output.begin() + consumed);
    if (std::optional<Subscriber::Note> note = subscriber->take_note()) {
      if (note->replaces) notes.clear();
      notes.push_back(std::move(note->bytes));
    }
    subscriber->acknowledge(now, upward);
  }
  void run_broker(std::size_t max_packets = SIZE_MAX) {
    for (; max_packets > 0 && !upward.empty(); --max_packets) broker.read_packet(upward);
  }
  void settle() {
    while (!upward.empty() || !broker.output.empty()) {
      run_broker();
      run_subscriber();
    }
  }

  void on_message(const Subscriber::Message& message) override {
    (message.doubt.cause.empty() ? taken : doubted).emplace_back(message.payload);
    if (message.doubt.cause.empty()) {
      ++times_taken[broker.number_at(as_bytes(message.topic).data() - broker.output.data())];
    } else {
      doubts.push_back(message.doubt);
      subscriber->refuse(message.number, Reply::refused);
    }
  }
  void on_loss(const std::string& how) override { losses.push_back(how); }
  void on_possible_loss() override { ++possible_losses; }
  void on_warning(const std::string&) override {}
  void on_mark() override { taken_at_marks.push_back(taken.size()); }
  void on_bookmark(std::size_t) override { has_found_bookmark = true; }

  // Another client goes on in the session, and knows only where these notes ended.
  void succeed(const std::vector<Bytes>& former_notes) {
    notes.clear();
    taken.clear();
    seed += 100'000;
    restart();
    if (const auto bookmark = Subscriber::bookmark_in(former_notes))
      subscriber->set_former_bookmarks({*bookmark});
    settle();
  }

  ModelBroker broker;
  std::vector<std::string> filters;
  std::vector<std::string> state_filters;
  std::uint64_t seed = 7;
  std::optional<Subscriber> subscriber;
  std::vector<Bytes> notes;
  std::vector<std::uint64_t> format_1_receipts;
  Bytes upward;
  Micros now = 0;
  std::vector<std::string> taken;
  std::vector<std::string> doubted;
  // These go by the broker's own numbers, which tell equal messages apart.
  std::map<int, int> times_taken;
  std::vector<int> acknowledged;
  std::vector<Subscriber::Doubt> doubts;
  int possible_losses = 0;
  std::vector<std::string> losses;
  std::vector<std::size_t> taken_at_marks;
  bool has_found_bookmark = false;
};

// Publishes, and cuts the connection or kills the subscriber, at random points of both streams.
std::vector<std::string> publish_through_faults(Rig& rig, unsigned seed, bool is_steady) {
  std::mt19937 random(seed);
  std::vector<std::string> published;
  for (int step = 0; step < 3000; ++step) {
    const auto draw = random() % 100;
    if (draw < 30) {
      published.push_back(is_steady ? "5" : std::to_string(step));
      rig.broker.publish("site/a", published.back(), false,
                         [&rig, number = rig.broker.next_number()](bool is_success) {
                           if (is_success) rig.acknowledged.push_back(number);
                         });
    } else if (draw < 60) {
      rig.run_subscriber(random() % 400);
    } else if (draw < 94) {
      rig.run_broker(random() % 30);
    } else {
      draw < 97 ? rig.reconnect() : rig.restart();
    }
  }
  rig.settle();
  EXPECT_TRUE(rig.broker.is_idle());
  return published;
}

TEST(Subscriber, TakesEachMessageOnceThroughFaults) {
  for (unsigned seed = 0; seed < 200; ++seed) {
    const ModelBroker::Habits habits{.ids = seed % 2 == 0 ? lowest_free : count_up, .window = 1 + seed % 41};
    Rig rig(habits, seed % 3 == 0 ? std::vector<std::string>{"site/+", "#"} : std::vector<std::string>{"#"});
    // With reused ids, an equal message that was lost on its way cannot be told from a resend.
    const bool is_steady = habits.ids == count_up && seed % 4 == 1;
    const std::vector<std::string> published = publish_through_faults(rig, seed, is_steady);
    ASSERT_EQ(rig.taken, published) << seed;
    ASSERT_THAT(rig.losses, IsEmpty()) << seed;
  }
}

// Each way to number, flag and stamp a resend, at a broker that does not say what it is.
void for_each_kind_of_broker(const std::function<void(ModelBroker::Habits)>& check) {
  for (const ModelBroker::Ids ids : {count_up, lowest_free, restart, go_on, scatter}) {
    for (int kind = 0; kind < 6; ++kind) {
      SCOPED_TRACE(testing::Message() << "ids " << static_cast<int>(ids) << ", kind " << kind);
      check({.ids = ids,
             .has_subscription_ids = kind % 3 > 0,
             .is_mosquitto = false,
             .sets_dup = kind < 3,
             .stamps_as_it_sends = kind % 3 == 2});
    }
  }
}

TEST(Subscriber, AtAnyBrokerEachDistinctMessageIsTakenOnceAndNoLossIsMadeUp) {
  for_each_kind_of_broker([](ModelBroker::Habits habits) {
    for (unsigned seed = 0; seed < 20; ++seed) {
      habits.window = 1 + 2 * seed;
      Rig rig(habits);
      const std::vector<std::string> published = publish_through_faults(rig, seed, false);
      ASSERT_EQ(rig.taken, published) << seed;
      ASSERT_THAT(rig.losses, IsEmpty()) << seed;
    }
  });
}

TEST(Subscriber, AtAnyBrokerASteadyValueIsNeitherDoubledNorFalselyAcknowledged) {
  for_each_kind_of_broker([](ModelBroker::Habits habits) {
    for (unsigned seed = 0; seed < 20; ++seed) {
      habits.window = 1 + 2 * seed;
      Rig rig(habits);
      publish_through_faults(rig, seed, true);
      ASSERT_THAT(rig.times_taken, testing::Each(testing::Pair(testing::_, 1))) << seed;
      for (const int number : rig.acknowledged) ASSERT_TRUE(rig.times_taken.contains(number)) << seed;
      for (int left = 1000; left > 0; --left) {
        rig.doubted.clear();
        rig.broker.publish("site/a", "5");
        rig.settle();
        if (rig.doubted.empty()) break;
      }
      ASSERT_THAT(rig.doubted, IsEmpty()) << "the doubt ends, " << seed;
      ASSERT_THAT(rig.losses, IsEmpty()) << seed;
    }
  });
}

TEST(Subscriber, AtAnyBrokerACleanRestartCostsNoBacklog) {
  for_each_kind_of_broker([](ModelBroker::Habits habits) {
    // The second is past the receipts' history.
    for (const int seconds : {1, 20}) {
      Rig rig(habits);
      for (int value = 0; value < seconds * 2000; ++value) {
        rig.broker.publish("site/b", std::to_string(value));
        rig.now += second / 2000;
        if (value % 20 == 19) rig.settle();
      }
      rig.broker.lose_connection();
      rig.broker.publish("site/a", "queued");
      rig.restart();
      rig.settle();
      EXPECT_EQ(rig.taken.back(), "queued");
      EXPECT_THAT(rig.losses, IsEmpty());
    }
  });
}

TEST(Subscriber, ARenumberedRunOfCopiesChangesNoState) {
  Rig rig({.ids = restart});
  rig.broker.publish("site/a", "0");
  rig.settle();
  for (const char* payload : {"1", "2", "1"}) rig.broker.publish("site/a", payload);
  rig.run_subscriber();
  rig.restart();
  rig.settle();
  ASSERT_THAT(rig.doubted, ElementsAre("1", "2", "1"));
  EXPECT_TRUE(rig.doubts.back().ends_repetition);
}

// Like RabbitMQ under a filter with wildcards, the model sends no retained will.
TEST(Subscriber, ASecondDeathIsNoOldWillWhereNoneIsFetched) {
  for (const bool is_in_backlog : {false, true}) {
    Rig rig({.ids = is_in_backlog ? restart : go_on, .window = 1, .stamps_as_it_sends = true});
    rig.state_filters = {"gone/+"};
    rig.restart();
    rig.settle();
    for (int death = 1; death <= 8; ++death) {
      rig.restart();
      if (!is_in_backlog) rig.settle();
      for (int ahead = 0; ahead < death && is_in_backlog; ++ahead)
        rig.broker.publish("site/a", std::to_string(10 * death + ahead));
      rig.broker.publish("gone/a", "lost", true);
      rig.settle();
      ASSERT_EQ(std::ranges::count(rig.taken, "lost") + std::ranges::count(rig.doubted, "lost"), death);
    }
  }
}

TEST(Subscriber, AMarkIsPassedBehindAllThatWasQueuedBeforeItAtRestAndUnderLoad) {
  for (unsigned seed = 0; seed < 400; ++seed) {
    std::mt19937 random(seed);
    Rig rig({.ids = seed % 2 == 0 ? lowest_free : count_up, .window = 1 + seed % 7});
    std::size_t published = 0;
    const auto step = [&](bool is_loaded) {
      while (is_loaded && published < rig.taken.size() + 10)
        rig.broker.publish("site/a", std::to_string(published++));
      rig.now += 100 * millisecond;
      random() % 2 == 0 ? rig.run_subscriber(random() % 400) : rig.run_broker(random() % 30);
    };
    for (auto left = random() % 20; left > 0; --left) step(true);
    const std::size_t before = published;
    rig.subscriber->set_mark();
    for (int turn = 0; turn < 500; ++turn) step(seed % 3 == 0);
    ASSERT_THAT(rig.taken_at_marks, ElementsAre(testing::Ge(before))) << seed;
    rig.settle();
    ASSERT_EQ(rig.taken.size(), published) << seed;
  }
}

TEST(Subscriber, InAnothersSessionAllThatFollowsTheSubscriptionIsBehindTheMark) {
  Rig rig;
  rig.notes.clear();
  rig.seed = 1000;
  rig.restart();
  rig.subscriber->mark_start();
  while (!rig.subscriber->subscribed()) rig.run_broker(1), rig.run_subscriber();
  rig.broker.publish("site/a", "1");
  rig.settle();
  EXPECT_THAT(rig.taken, ElementsAre("1"));
  EXPECT_THAT(rig.taken_at_marks, ElementsAre(0));
}

TEST(Subscriber, AMarkerShowsTheEndOfASlowBacklogAndOfOneThatNeverRunsDry) {
  for (const bool is_slow : {false, true}) {
    Rig rig({.ids = restart, .window = 20, .stamps_as_it_sends = true});
    std::size_t published = 0;
    rig.now += 3600 * second;
    while (published < 100) rig.broker.publish("site/a", std::to_string(published++));
    rig.restart();
    rig.subscriber->set_mark();
    for (int turn = 0; turn < 1000 && rig.taken_at_marks.empty(); ++turn) {
      rig.now += is_slow ? 200 * millisecond : 2 * millisecond;
      if (!is_slow) rig.broker.publish("site/a", std::to_string(published++));
      if (is_slow && turn == 2) rig.broker.narrow_window(1);
      rig.run_broker();
      rig.run_subscriber();
    }
    EXPECT_THAT(rig.taken_at_marks, ElementsAre(testing::Ge(100))) << is_slow;
  }
}

// A broker that is slow to fetch its backlog looks just like one whose queue has run dry.
TEST(Subscriber, WithoutAMarkerNoMarkIsPassedUntilTheBrokerAllowsOne) {
  for (const int absence_s : {0, 5, 600}) {
    for (const bool is_loaded : {false, true}) {
      Rig rig({.ids = restart, .window = 20, .stamps_as_it_sends = true, .lets_publish = false});
      std::size_t published = 0;
      const auto run_for = [&](Micros time) {
        for (const Micros end = rig.now + time; rig.now < end; rig.now += 100 * millisecond) {
          if (is_loaded) rig.broker.publish("site/a", std::to_string(published++));
          rig.run_broker();
          rig.run_subscriber();
        }
      };
      rig.broker.lose_connection();
      while (std::cmp_less(published, 10 * absence_s))
        rig.broker.publish("site/a", std::to_string(published++));
      rig.now += absence_s * second;
      rig.restart();
      const std::size_t before = published;
      rig.subscriber->set_mark();
      run_for(900 * second);
      EXPECT_THAT(rig.taken_at_marks, IsEmpty()) << absence_s << ' ' << is_loaded;
      EXPECT_TRUE(rig.subscriber->lacks_marker(rig.now));
      rig.broker.let_publish();
      run_for(Marker::retry_period + second);
      EXPECT_THAT(rig.taken_at_marks, ElementsAre(testing::Ge(before))) << absence_s << ' ' << is_loaded;
      EXPECT_FALSE(rig.subscriber->lacks_marker(rig.now));
    }
  }
}

TEST(Marker, AfterTwoHangUpsItRestsAndThenTriesAgain) {
  Marker marker(1);
  for (int connection = 0; connection < 2; ++connection) {
    marker.begin_connection("id", 0);
    EXPECT_TRUE(marker.begin_step(0));
  }
  marker.begin_connection("id", 0);
  EXPECT_FALSE(marker.begin_step(599 * second));
  EXPECT_TRUE(marker.begin_step(600 * second));
}

TEST(Subscriber, NeverDoublesASteadyValueUnderReusedIds) {
  for (unsigned seed = 0; seed < 100; ++seed) {
    Rig rig({.ids = lowest_free, .window = 1 + seed % 41});
    const std::size_t published = publish_through_faults(rig, seed, true).size();
    ASSERT_LE(rig.taken.size(), published) << seed;
    ASSERT_EQ(rig.subscriber->repeat_count(), 0U) << "no copy is provably one, so none gets success";
  }
}

TEST(Subscriber, IdsThatWrapAroundInASteadyBacklogAreNew) {
  constexpr std::size_t count = 200'000;
  Rig rig({.window = 1000});
  rig.broker.lose_connection();
  for (std::size_t left = count; left > 0; --left) rig.broker.publish("site/a", "5");
  while (!rig.broker.is_idle()) {
    rig.restart();
    for (int turn = 0; turn < 20; ++turn) {
      rig.run_broker();
      rig.run_subscriber(15'000);
    }
  }
  EXPECT_EQ(rig.taken.size(), count);
  std::size_t note_bytes = 0;
  for (const Bytes& note : rig.notes) note_bytes += note.size();
  EXPECT_LT(note_bytes, 2U << 20);
}

TEST(Subscriber, MessagesCountOnceWhileFiltersChange) {
  for (const bool is_steady : {false, true}) {
    Rig rig;
    rig.filters = {"site/+", "+/a"};
    rig.restart();
    for (int turn = 0; turn < 20; ++turn) {
      rig.broker.publish("site/a", is_steady ? "5" : std::to_string(turn));
      rig.run_broker();
      rig.run_subscriber();
    }
    rig.settle();
    EXPECT_EQ(rig.taken.size(), 20U) << is_steady;
  }
}

TEST(Subscriber, ABrokerThatReturnsToAnOldStateDoublesNothing) {
  Rig rig;
  for (const char* payload : {"1", "2"}) {
    rig.broker.publish("site/a", payload);
    rig.settle();
  }
  rig.broker.publish("site/a", "in flight");
  rig.broker.lose_connection();
  rig.broker.publish("site/a", "queued");
  const ModelBroker saved = rig.broker;
  rig.reconnect();
  rig.settle();
  rig.broker.publish("site/a", "5");
  rig.settle();
  rig.broker = saved;
  rig.broker.publish("site/a", "5");
  rig.restart();
  rig.settle();
  EXPECT_THAT(rig.taken, ElementsAre("1", "2", "in flight", "queued", "5", "5"));
  EXPECT_THAT(rig.doubted, ElementsAre("in flight", "queued"));
  EXPECT_THAT(rig.losses, ElementsAre(HasSubstr("old state")));
}

TEST(Subscriber, NorDoesAQueueThatBuiltUpWhileItWasConnected) {
  for (const bool reuses_ids : {false, true}) {
    // The second is past the receipts' history, and the third past a wrap of the ids.
    for (const std::size_t later_count : {0, 40'000, 70'000}) {
      Rig rig({.ids = reuses_ids ? lowest_free : count_up});
      for (int value = 0; value < 100; ++value) rig.broker.publish("site/a", std::to_string(value));
      const ModelBroker saved = rig.broker;
      for (std::size_t left = later_count; left > 0; --left) rig.broker.publish("site/b", "5");
      rig.settle();
      rig.broker = saved;
      rig.restart();
      rig.settle();
      rig.broker.publish("site/a", "0");
      rig.settle();
      EXPECT_EQ(rig.taken.size(), 101 + later_count);
      EXPECT_EQ(rig.doubted.size(), 100U);
    }
  }
}

// A second of traffic, of which the broker has had all PUBACKs.
void publish_for_a_second(Rig& rig, const std::string& topic, int count, const std::string& payload = "5") {
  for (; count > 0; --count) rig.broker.publish(topic, payload);
  rig.settle();
  rig.now += second;
  rig.run_subscriber();
  rig.settle();
}

TEST(Subscriber, UnderReusedIdsAnOldQueueIsDoubtedAndANewBacklogIsNot) {
  Rig rig({.ids = lowest_free});
  rig.broker.publish("site/a", "old");
  const ModelBroker saved = rig.broker;
  for (int left = 20; left > 0; --left) publish_for_a_second(rig, "site/b", 2000);
  for (int left = 3000; left > 0; --left) rig.broker.publish("site/c", "5");
  rig.settle();
  rig.broker.lose_connection();
  rig.broker.publish("site/b", "5");
  rig.restart();
  rig.settle();
  EXPECT_EQ(rig.taken.size(), 43'002U);
  rig.broker = saved;
  rig.restart();
  rig.settle();
  EXPECT_EQ(rig.taken.size(), 43'002U);
  EXPECT_THAT(rig.doubted, ElementsAre("old"));
}

TEST(Subscriber, UnderReusedIdsACopyThatChangesNoStateSaysSo) {
  using Doubt = Subscriber::Doubt;
  Rig rig({.ids = lowest_free});
  publish_for_a_second(rig, "site/a", 50);
  for (const char* payload : {"1", "2", "3"}) rig.broker.publish("site/a", payload);
  rig.run_subscriber();
  rig.restart();
  rig.settle();
  EXPECT_THAT(rig.doubts,
              ElementsAre(Field(&Doubt::ends_repetition, false), Field(&Doubt::ends_repetition, false),
                          Field(&Doubt::ends_repetition, true)));
  rig.doubts.clear();
  for (const char* payload : {"1", "2"}) rig.broker.publish("site/a", payload);
  rig.settle();
  rig.broker.lose_connection();
  for (const char* payload : {"2", "1"}) rig.broker.publish("site/a", payload);
  rig.restart();
  rig.settle();
  EXPECT_THAT(rig.doubts, ElementsAre(Field(&Doubt::may_be_news, false), Field(&Doubt::may_be_news, true)));
}

TEST(Subscriber, OneThatMayBeRetiredTakesNothingFromItsSuccessor) {
  Rig rig;
  rig.reconnect(true);
  rig.settle();
  rig.broker.publish("site/a", "ours");
  rig.settle();
  EXPECT_TRUE(rig.subscriber->subscribed());
  const std::vector<Bytes> before_successor = rig.notes;
  rig.restart();
  rig.settle();
  rig.notes = before_successor;
  rig.restart();
  rig.reconnect(true);
  rig.settle();
  rig.broker.publish("site/a", "theirs");
  EXPECT_THROW(rig.settle(), SessionTakenOver);
  EXPECT_THAT(rig.taken, ElementsAre("ours"));
  EXPECT_FALSE(rig.broker.is_idle());
}

TEST(Subscriber, AResendIsDoubtedIfItsReceiptsAreLost) {
  Rig rig;
  rig.broker.publish("site/a", "sent");
  rig.run_subscriber();
  rig.broker.lose_connection();
  rig.broker.publish("site/a", "queued");
  rig.notes.clear();
  rig.restart();
  rig.settle();
  EXPECT_THAT(rig.taken, ElementsAre("sent", "queued"));
  EXPECT_THAT(rig.doubted, ElementsAre("sent"));
}

TEST(Subscriber, AnOldStateFromBeforeTheFirstReceiptIsDoubted) {
  Rig rig;
  rig.broker.publish("site/a", "theirs");
  const ModelBroker saved = rig.broker;
  rig.settle();
  rig.notes.clear();
  rig.restart();
  rig.broker.publish("site/a", "ours");
  rig.settle();
  rig.broker = saved;
  rig.reconnect();
  rig.settle();
  EXPECT_THAT(rig.taken, ElementsAre("theirs", "ours"));
  EXPECT_THAT(rig.doubted, ElementsAre("theirs"));
}

TEST(Subscriber, ARivalsTurnInTheSessionIsToldFromTheFirstMessageOn) {
  Rig rig;
  const std::vector<Bytes> ours = rig.notes;
  rig.restart();
  rig.broker.publish("site/a", "theirs");
  rig.settle();
  EXPECT_EQ(rig.possible_losses, 0);
  rig.notes = ours;
  rig.restart();
  rig.broker.publish("site/a", "ours");
  rig.settle();
  EXPECT_EQ(rig.possible_losses, 1);
}

TEST(Subscriber, ABrokersStartIsToldButNoAnswerToAProbe) {
  Rig rig;
  rig.restart();
  EXPECT_TRUE(rig.subscriber->is_told_of_starts());
  rig.settle();
  EXPECT_EQ(rig.possible_losses, 0);
  rig.broker.publish("$SYS/broker/version", "model");
  rig.settle();
  EXPECT_EQ(rig.possible_losses, 1);
  EXPECT_FALSE(Rig({.ids = lowest_free}).subscriber->is_told_of_starts());
}

TEST(Subscriber, AnotherClientsMessageStaysInDoubtHoweverOftenItComes) {
  Rig rig;
  rig.broker.publish("site/a", "sent");
  rig.run_subscriber();
  rig.notes.clear();
  rig.restart();
  rig.run_broker();
  rig.broker.publish("site/a", "new");
  rig.run_subscriber();
  rig.run_broker();  // Its answer ends the survey of the backlog.
  rig.run_subscriber();
  rig.restart();
  rig.settle();
  EXPECT_THAT(rig.taken, ElementsAre("sent", "new"));
}

TEST(Subscriber, FindsABookmarkOnlyIfAllLaterMessagesAreStillToCome) {
  int found = 0;
  for (unsigned seed = 0; seed < 400; ++seed) {
    std::mt19937 random(seed);
    Rig rig({.ids = seed % 4 == 0 ? lowest_free : count_up});
    std::set<std::string> missing;
    const auto run = [&](unsigned steps) {
      for (; steps > 0; --steps) {
        const auto draw = random() % 31;
        if (draw < 10) rig.broker.publish("site/a", *missing.insert(std::to_string(random())).first);
        if (draw / 10 == 1) rig.run_subscriber();
        if (draw / 10 == 2) rig.run_broker(random() % 5);
        if (draw == 30) rig.reconnect();
      }
    };
    run(40);
    const std::vector<Bytes> old_notes = rig.notes;
    for (const std::string& payload : rig.taken) missing.erase(payload);
    run(random() % 30);
    rig.succeed(old_notes);
    for (const std::string& payload : rig.taken) missing.erase(payload);
    for (const std::string& payload : rig.doubted) missing.erase(payload);
    if (rig.has_found_bookmark) ASSERT_THAT(missing, IsEmpty()) << seed;
    found += rig.has_found_bookmark;
  }
  EXPECT_GT(found, 40);
}

TEST(Subscriber, TellsOfAMessageThatIsDroppedBehindABookmark) {
  Rig rig;
  rig.broker.publish("site/a", "read");
  rig.settle();
  rig.broker.lose_connection();
  rig.broker.publish("site/a", "queued");
  rig.broker.expire_one();
  rig.broker.publish("site/a", "queued later");
  rig.succeed(std::vector(rig.notes));
  EXPECT_TRUE(rig.has_found_bookmark);
  EXPECT_EQ(rig.possible_losses, 1);
}

TEST(Subscriber, ASkipInIdsThatHaveRisenByOneIsADropAtAnyBroker) {
  Rig rig({.max_queued = 100, .is_mosquitto = false});
  rig.broker.lose_connection();
  for (int value = 0; value < 300; ++value) rig.broker.publish("site/a", std::to_string(value));
  rig.restart();
  rig.settle();
  rig.broker.publish("site/a", "next");
  rig.settle();
  EXPECT_THAT(rig.losses, ElementsAre(HasSubstr("dropped 200")));
}

TEST(Subscriber, CountsWhatAFullQueueDroppedThoughNothingFollows) {
  Rig rig({.max_queued = 1000});
  rig.broker.lose_connection();
  for (int value = 0; value < 3000; ++value) rig.broker.publish("site/a", std::to_string(value));
  rig.restart();
  rig.settle();
  EXPECT_EQ(rig.taken.size(), 1000U);
  EXPECT_EQ(rig.subscriber->drop_count(), 2000U);
  EXPECT_THAT(rig.losses, ElementsAre(HasSubstr("dropped 2000")));
}

TEST(Subscriber, HonoursTheReceiptsOfFormat1Once) {
  Rig rig;
  rig.broker.publish("site/a", "5");
  rig.notes.clear();
  rig.format_1_receipts = {digest_of("5", digest_of("site/a", 1)), digest_of("5", digest_of("site/a", 2))};
  rig.restart();
  rig.broker.publish("site/a", "5");
  rig.settle();
  EXPECT_THAT(rig.taken, ElementsAre("5"));
  EXPECT_EQ(rig.subscriber->repeat_count(), 1U);
}

TEST(Subscriber, RenewsTheSubscriptionsOfFormat1WithoutAGap) {
  Rig rig;
  rig.notes.clear();
  rig.format_1_receipts = {1};
  rig.restart();
  std::vector<std::string> published;
  while (!rig.subscriber->subscribed()) {
    rig.broker.publish("site/a", published.emplace_back(std::to_string(published.size())));
    rig.run_broker();
    rig.run_subscriber();
  }
  EXPECT_GT(published.size(), 5U);
  EXPECT_EQ(rig.taken, published);
}

TEST(Subscriber, AnEqualRetainedMessageIsDoubtedAfterABridgeConnects) {
  Rig rig;
  const auto count_after = [&](Micros pause, const char* payload) {
    rig.now += pause;
    rig.broker.publish("site/a", payload, true);
    rig.settle();
    return rig.taken.size();
  };
  EXPECT_EQ(count_after(0, "5"), 1U);
  EXPECT_EQ(count_after(0, "5"), 2U);
  rig.restart();
  rig.broker.publish("$SYS/broker/connection/far/state", "1");
  EXPECT_EQ(count_after(0, "5"), 2U);
  EXPECT_EQ(count_after(second, "5"), 2U);
  EXPECT_EQ(count_after(0, "6"), 3U);
  EXPECT_EQ(count_after(RetainedValues::echo_time, "6"), 4U);
  EXPECT_THAT(rig.doubted, ElementsAre("5", "5"));
}

TEST(Subscriber, WithoutAnAnnouncementARetainedRepeatCountsOnlyWhenItIsDue) {
  struct Case {
    std::vector<int> pauses_s;
    std::string payloads;
    std::string fates;  // Taken or doubted.
  };
  for (const auto& [pauses_s, payloads, fates] : std::vector<Case>{
           {{0, 2, 2, 2}, "5555", "tttt"},                 // Steady, once a round.
           {{0, 7, 0, 11, 5}, "55555", "tdddd"},           // Silent, behind a bridge that comes and goes.
           {{0, 60, 60, 20, 40, 60}, "455555", "tttdtt"},  // A copy between two readings.
           {{0, 60, 120, 60, 60}, "45555", "ttdtt"},       // One is lost.
           {{0, 60, 80, 40, 60}, "45555", "ttdtt"},        // One is late.
           {{0, 60, 60, 60, 60, 9, 51}, "5555555", "tddttdt"}}) {  // Steady from the start.
    Rig rig;
    rig.subscriber->set_round(2 * second);
    std::string seen;
    for (std::size_t place = 0; place < payloads.size(); ++place) {
      const std::size_t before = rig.taken.size();
      rig.now += pauses_s[place] * second;
      rig.broker.publish("site/a", payloads.substr(place, 1), true);
      rig.settle();
      seen += rig.taken.size() > before ? 't' : 'd';
    }
    EXPECT_EQ(seen, fates);
  }
}

TEST(Subscriber, ADevicesPaceOutlastsARestart) {
  Rig rig;
  for (const auto& [pause_s, payload] : {std::pair{0, "4"}, {60, "5"}, {60, "5"}, {20, "5"}, {40, "5"}}) {
    rig.now += pause_s * second;
    rig.broker.publish("site/a", payload, true);
    rig.settle();
    if (std::string_view(payload) == "4") continue;
    rig.restart();
    rig.settle();
  }
  EXPECT_THAT(rig.taken, ElementsAre("4", "5", "5", "5"));
  EXPECT_THAT(rig.doubted, ElementsAre("5"));
}

TEST(Subscriber, AnotherClientsBacklogIsDoubtedUpToABrokersStart) {
  Rig rig;
  rig.broker.lose_connection();
  rig.broker.publish("site/a", "before");
  rig.broker.publish("$SYS/broker/version", "model");
  rig.broker.publish("site/a", "after");
  rig.notes.clear();
  rig.restart();
  rig.settle();
  EXPECT_THAT(rig.doubted, ElementsAre("before"));
  EXPECT_THAT(rig.taken, ElementsAre("after"));
}

TEST(Subscriber, ASurveyOfAnotherClientsBacklogOutlastsItsConnection) {
  for (const bool restarts : {false, true}) {
    Rig rig;
    rig.broker.lose_connection();
    rig.broker.publish("site/a", "surveyed");
    rig.notes.clear();
    rig.seed = 1'000'000;
    rig.restart();
    while (rig.taken.empty()) rig.run_broker(), rig.run_subscriber();
    rig.broker.lose_connection();
    rig.broker.publish("site/a", "under the other's subscription");
    restarts ? rig.restart() : rig.reconnect();
    rig.settle();
    EXPECT_THAT(rig.taken, ElementsAre("surveyed", "under the other's subscription"));
  }
}

TEST(Subscriber, AnotherClientsBacklogIsDoubtedIfNoStartCanBeRuledOut) {
  // The first broker marks no start, and the second keeps the end of its queue out of sight.
  for (const ModelBroker::Habits habits : {ModelBroker::Habits{.ids = lowest_free}, {.window = 1}}) {
    for (const bool restarts : {false, true}) {
      Rig rig(habits);
      rig.broker.lose_connection();
      for (const char* payload : {"a", "b", "c"}) rig.broker.publish("site/a", payload);
      rig.notes.clear();
      rig.seed = 1'000'000;
      rig.restart();
      rig.run_broker();
      rig.run_subscriber(5);
      if (restarts) rig.restart();
      rig.settle();
      rig.broker.publish("site/a", "new");
      rig.settle();
      EXPECT_THAT(rig.taken, ElementsAre("new"));
    }
  }
}

TEST(Subscriber, WithoutSubscriptionIdsAnotherClientsBacklogIsDoubtedToItsEnd) {
  for (unsigned seed = 0; seed < 200; ++seed) {
    std::mt19937 random(seed);
    Rig rig({.window = 1 + seed % 30, .has_subscription_ids = false});
    rig.broker.lose_connection();
    for (auto left = 1 + random() % 200; left > 0; --left) rig.broker.publish("site/a", "old");
    rig.notes.clear();
    rig.restart();
    // With a wide window, a new message comes ahead of every answer to a ping.
    for (int turn = 0; turn < 600; ++turn) {
      for (auto left = seed % 30 < 10 ? 0 : 1 + random() % 3; left > 0; --left)
        rig.broker.publish("site/a", "new");
      rig.run_broker();
      rig.run_subscriber();
    }
    rig.broker.publish("site/a", "last");
    rig.settle();
    ASSERT_THAT(rig.taken, testing::Not(testing::Contains("old"))) << seed;
    ASSERT_THAT(rig.taken, testing::Contains("last")) << seed;
  }
}

TEST(Subscriber, ACopyFarBehindItsTwinIsDoubted) {
  for (const bool restarts : {false, true}) {
    Rig rig({}, {"site/+", "site/#"});
    for (const char* filter : {"site/+", "site/#"}) {
      for (int value = 0; value < 1000; ++value)
        rig.broker.publish_for(filter, "site/a", std::to_string(value));
      rig.broker.publish_for("site/#", "site/only/one", filter);
      rig.settle();
      if (restarts) rig.restart();
      if (restarts) rig.run_subscriber();
    }
    EXPECT_EQ(rig.taken.size(), 1002U);
  }
}

TEST(Subscriber, CopiesThatNeverCameCostNoMessageAndNoLastingDoubt) {
  for (const char* filter : {"site/+", "site/#"}) {
    Rig rig({}, {"site/+", "site/#"});
    for (int value = 0; value < 1000; ++value)
      rig.broker.publish_for(filter, "site/a", std::to_string(value));
    for (int turn = 0; turn < 5; ++turn) {
      rig.doubted.clear();
      for (int value = 0; value < 400; ++value)
        rig.broker.publish("site/a", std::to_string(turn * 400 - value - 5000));
      rig.now += second;
      rig.settle();
    }
    EXPECT_EQ(rig.taken.size(), 3000U);
    EXPECT_THAT(rig.doubted, IsEmpty());
  }
}

TEST(Subscriber, ARetainedCopyOfAMessageThatCameUnretainedIsDoubted) {
  for (const bool restarts : {false, true}) {
    Rig rig;
    rig.broker.publish("site/a", "5");
    rig.settle();
    if (restarts) rig.restart();
    rig.broker.publish("site/a", "5", true);
    rig.broker.publish("site/a", "6", true);
    rig.settle();
    EXPECT_THAT(rig.taken, ElementsAre("5", "6"));
  }
}

TEST(Subscriber, ATopicThatIsRetainedOnlyAtTimesHasItsLastMessageKnownAfterARestart) {
  for (const std::string next : {"2", "3"}) {
    Rig rig;
    rig.settle();
    rig.broker.publish("site/a", "1", true);
    rig.broker.publish("site/a", "2");
    rig.settle();
    rig.restart();
    rig.now += 60 * second;
    rig.broker.publish("site/a", next, true);
    rig.settle();
    EXPECT_EQ(rig.taken.size(), next == "2" ? 2U : 3U);
  }
}

TEST(Subscriber, ABridgesFirstRetainedMessageOfATopicMayBeOld) {
  Rig rig;
  rig.broker.publish("site/known", "1");
  rig.broker.publish("$SYS/broker/connection/far/state", "1");
  rig.broker.publish("site/known", "2", true);
  for (const char* payload : {"old", "new"}) rig.broker.publish("site/a", payload, true);
  rig.settle();
  rig.now += RetainedValues::republishing_time;
  rig.broker.publish("site/b", "later", true);
  rig.settle();
  EXPECT_THAT(rig.taken, ElementsAre("1", "2", "new", "later"));
  EXPECT_THAT(rig.doubted, ElementsAre("old"));
}

TEST(Subscriber, ASkippedIdBeforeABacklogIsNoOldState) {
  // The second is past the receipts' history.
  for (const int seconds : {1, 20}) {
    Rig rig;
    for (int left = seconds; left > 0; --left) publish_for_a_second(rig, "site/b", 2000);
    rig.broker.lose_connection();
    rig.broker.expire_one();
    rig.broker.publish("site/a", "queued");
    rig.restart();
    rig.settle();
    EXPECT_EQ(rig.taken.back(), "queued");
    EXPECT_THAT(rig.losses, ElementsAre(HasSubstr("dropped 1 ")));
  }
}

TEST(Subscriber, LeavingTakesOnlyWhatTheBrokerWillNotSendAgain) {
  Rig rig;
  rig.broker.publish("site/a", "kept");
  rig.broker.publish_at_qos_0("site/a", "fleeting");
  rig.subscriber->disconnect(rig.upward);
  rig.subscriber->receive(rig.broker.output, true, rig.now, rig);
  EXPECT_THAT(rig.taken, ElementsAre("fleeting"));
  rig.restart();
  rig.settle();
  EXPECT_THAT(rig.taken, ElementsAre("fleeting", "kept"));
}

TEST(Subscriber, GivesUpOnASilentBroker) {
  Rig rig;
  rig.now += Subscriber::max_silence;
  rig.run_subscriber();
  rig.now += second;
  EXPECT_THROW(rig.run_subscriber(), BrokerError);
}

TEST(Subscriber, DamagedStreamsEndOnlyTheConnection) {
  std::mt19937 random(1);
  int error_count = 0;
  Rig rig;
  for (int trial = 0; trial < 5000; ++trial) {
    rig.reconnect();
    rig.run_broker();
    rig.broker.publish("site/a", "5");
    rig.broker.output[random() % rig.broker.output.size()] = static_cast<std::uint8_t>(random());
    try {
      rig.run_subscriber();
    } catch (const BrokerError&) {
      ++error_count;
    }
    rig.reconnect();
    rig.settle();
    ASSERT_TRUE(rig.subscriber->subscribed());
  }
  EXPECT_GT(error_count, 500);
}

}  // namespace
}  // namespace grove::mqtt
