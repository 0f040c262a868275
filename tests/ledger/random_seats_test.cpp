// Journals and ordinary sources pass the sensors of one segment around, through edits and retirements.

#include <gtest/gtest.h>

#include <list>
#include <random>

#include "support/ledger_rig.h"

namespace grove {
namespace {

using testing::Holder;
using testing::PlainJournal;

class SharedSegment final : testing::LedgerRig {
 public:
  explicit SharedSegment(std::uint64_t seed) : random_(seed) {
    commit(Expire{testing::sensor_range(0, random_() % 2 == 0 ? 6 : 5)});
    twin_.load(checkpoint());
    on_commit = [this](const Command& command) { check(command); };
    for (int count = 0; count < 2; ++count)
      journals_.emplace_back(static_cast<LedgerRig&>(*this), ++last_token_, 0);
  }

  void step() {
    now += static_cast<Micros>(random_() % 2) * ledger.clock().period;
    PlainJournal& journal = *std::next(journals_.begin(), static_cast<int>(random_() % journals_.size()));
    const std::uint64_t draw = random_() % 100;
    if (draw < 1) return retire();
    if (draw < 3) return renumber();
    if (draw < 8) return send_plainly();
    if (draw < 16) return want_others(journal);
    if (draw < 40) return exchange(journal);
    if (journal.told.leases.empty()) return;
    const SeatedLease terms = journal.told.leases[random_() % journal.told.leases.size()];
    draw < 70 ? accept(terms) : deliver(journal, terms);
  }

  std::size_t counted() const { return counted_.size(); }

 private:
  using Cell = std::pair<SensorId, Round>;
  struct Progress {
    std::vector<Cell> cells;  // Acknowledged, in order.
    std::size_t delivered = 0;
    Round sealed_below = 0;
    Round passed_below = 0;
  };

  Round present() const { return ledger.clock().round_at(now); }
  const Sensor& sensor(SensorId id) const { return ledger.campus()->sensors[id]; }
  SensorId& any_id() { return ids_.at(random_() % ids_.size()); }

  // A replica that often starts from a checkpoint must agree.
  void check(const Command& command) {
    twin_.now = now;
    twin_.commit(command);
    if (random_() % 8 == 0) {
      ASSERT_EQ(twin_.checkpoint(), checkpoint());
      twin_.reload();
    }
    const std::vector<Round> before = std::exchange(complete_below_, ledger.complete_below());
    ASSERT_EQ(twin_.ledger.complete_below(), complete_below_);
    for (std::size_t series = 0; series < before.size(); ++series)
      ASSERT_GE(complete_below_[series], before[series])
          << "series " << series << ", command " << command.index();
  }

  // Call it before the command.
  void count(SensorId id, Round round, SeriesId series) {
    EXPECT_TRUE(counted_.emplace(sensor(id).name, round).second) << "a cell counts twice";
    EXPECT_GE(round, std::max(ledger.final_below(), complete_below_.at(series)));
  }
  Partial reading_of(Cell cell, SeriesId series, std::uint64_t incarnation) const {
    Partial partial = testing::reading_of(cell.first, cell.second);
    partial.cover = make_cover(partial.cover->sensors, incarnation, {{series, 1, 100}});
    return partial;
  }

  void retire() {
    commit(ledger.retirement_of(testing::sensor_set({any_id()})));
    journals_.remove_if(
        [&](const PlainJournal& each) { return ledger.seats().is_retired(each.told.journal); });
    while (journals_.size() < 2) journals_.emplace_back(static_cast<LedgerRig&>(*this), ++last_token_, 0);
  }

  void renumber() { move(std::exchange(any_id(), ledger.campus()->sensors.size()), 0); }

  void send_plainly() {
    const SensorId id = any_id();
    const Holder source = claim(++last_token_, id, id + 1);
    if (source.grant.state != LeaseState::active) return;
    const SeriesId series = source.grant.runs.at(0).series_in(source.grant.frontier);
    count(id, source.grant.frontier, series);
    EXPECT_TRUE(
        std::get<bool>(commit(reading_of({id, source.grant.frontier}, series, source.grant.incarnation))));
    if (random_() % 4 != 0) say_goodbye(source);
  }

  void want_others(PlainJournal& journal) {
    SensorSet wanted;
    for (const SensorId id : std::set(ids_.begin(), ids_.end())) {
      if (random_() % 2 == 0) wanted.append(id);
    }
    journal.want(wanted);
  }

  Round taken_end(std::uint64_t token, std::optional<SensorId> only = {}) {
    Round end = progress_[token].sealed_below;
    for (const auto& [id, round] : progress_[token].cells) {
      if (id == only.value_or(id)) end = std::max(end, round + 1);
    }
    return end;
  }

  void exchange(PlainJournal& journal) {
    const std::optional<GatewayAnswer> known = ledger.peek(journal.report(), now);
    ASSERT_FALSE(journal.tell().is_retired);
    ASSERT_TRUE(!known ||
                testing::encoded(std::get<SeatAnswer>(known->content)) == testing::encoded(journal.answer));
    if (random_() % 4 == 0) return;  // The answer is lost.
    Round next = 0;
    for (const SeatedLease& terms : std::vector(journal.told.leases)) {
      terms.seats.for_each([&](SensorId id, const Seat& seat) {
        if (seat.is_open() && !journal.told.wanted.contains(id))
          journal.end_seats(terms.token, taken_end(terms.token, id), id);
        next = std::max(next, seat.rounds.first);
      });
      next = std::max({next, taken_end(terms.token), progress_[terms.token].passed_below});
    }
    if (!journal.answer.offer) return;
    for (const SeatedLease& terms : std::vector(journal.told.leases))
      journal.end_seats(terms.token, next).end_rows(terms.token, progress_[terms.token].passed_below);
    journal.adopt(++last_token_, next);
  }

  void accept(const SeatedLease& terms) {
    Progress& progress = progress_[terms.token];
    terms.seats.for_each([&](SensorId id, const Seat& seat) {
      const RoundRange open{std::max(seat.rounds.first, progress.sealed_below),
                            std::min(seat.rounds.end, present() + 9)};
      if (open.empty() || random_() % 2 == 0) return;
      const Cell cell{id, open.first + (random_() % 2 == 0 ? 0 : random_() % open.size())};
      if (!seat.taken.contains(cell.second) && std::ranges::count(progress.cells, cell) == 0)
        progress.cells.push_back(cell);
    });
  }

  void deliver(PlainJournal& journal, const SeatedLease& terms) {
    Holder holder = journal.attach(terms.token);
    if (holder.grant.state != LeaseState::active) return;
    Progress& progress = progress_[terms.token];
    std::vector<Partial> partials;
    for (const Cell& cell : std::span(progress.cells).subspan(progress.delivered)) {
      count(cell.first, cell.second, sensor(cell.first).series);
      partials.push_back(reading_of(cell, sensor(cell.first).series, 1));
    }
    progress.passed_below = std::min(present(), terms.rows_end);
    progress.sealed_below = std::max(progress.sealed_below, random_() % (progress.passed_below + 1));
    ASSERT_TRUE(supplement(holder, std::exchange(progress.delivered, progress.cells.size()),
                           {std::max(progress.sealed_below, holder.grant.binding->seal.below), true},
                           partials));
    ask(holder, {progress.passed_below, progress.passed_below});
    if (random_() % 2 == 0) close(journal, terms);
  }

  void close(PlainJournal& journal, const SeatedLease& terms) {
    bool may_close = journal.answer.serial == journal.told.serial;
    terms.seats.for_each([&](SensorId, const Seat& seat) { may_close &= !seat.is_open(); });
    if (!may_close) return;
    terms.rows_end == progress_[terms.token].passed_below
        ? journal.mark_delivered(terms.token)
        : journal.end_rows(terms.token, progress_[terms.token].passed_below);
  }

  std::mt19937_64 random_;
  LedgerRig twin_;
  std::list<PlainJournal> journals_;
  std::array<SensorId, 3> ids_{0, 1, 2};
  std::map<std::uint64_t, Progress> progress_;  // By token.
  std::uint64_t last_token_ = 0;
  std::set<std::pair<std::string, Round>> counted_;
  std::vector<Round> complete_below_;
};

TEST(RandomSeats, EachAcknowledgedCellCountsOnceAndNoCompleteRoundReopens) {
  std::size_t counted = 0;
  for (std::uint64_t seed = 1; seed <= 300; ++seed) {
    SharedSegment segment(seed);
    for (int step = 0; step < 400; ++step) {
      segment.step();
      ASSERT_FALSE(HasFailure()) << "seed " << seed << ", step " << step;
    }
    counted += segment.counted();
  }
  EXPECT_GT(counted, 5000);
}

}  // namespace
}  // namespace grove
