#pragma once

#include "base/assert.h"
#include "campus/two_floors.h"
#include "gateway/host/scribe.h"
#include "sim_journal/memory_disk.h"
#include "support/ledger_rig.h"

namespace grove::gateway {

inline Campus two_floors_with(Micros round_period) {
  Campus campus = parse_campus(two_floors);
  campus.round_period = round_period;
  return campus;
}

// What a lease has yet to deliver, by round, position and steps.
using CargoCells = std::multiset<std::tuple<Round, std::uint32_t, std::uint64_t>>;
inline CargoCells readings_of(const SpooledLease& lease) {
  CargoCells found;
  lease.rows().for_each({0, no_round}, [&](const RowStore::Slice& slice) {
    slice.for_each([&](Round row, std::uint32_t position, std::uint64_t steps) {
      found.emplace(row - slice.strip.shift, position, steps);
    });
  });
  for (const Addition& each : lease.additions()) {
    if (each.is_reading()) found.emplace(each.rounds.first, each.position, each.steps);
  }
  return found;
}

struct MemoryHostDisk final : HostDisk {
  void save(const HostRecord& next) override { record = next; }
  journal::JournalDisk& copy() override { return journal; }
  bool has_room_for(const UndeliveredReadings& /*readings*/, const Campus& /*campus*/) override {
    return can_keep;
  }
  void keep(const UndeliveredReadings& readings, const Campus& /*campus*/) override {
    readings.for_each([&](const Undelivered& reading) { undelivered.push_back(reading); });
  }

  bool is_crowded() override { return lacks_space; }

  bool lacks_space = false;
  HostRecord record{"host"};
  sim::MemoryDisk journal;
  std::vector<Undelivered> undelivered;
  bool can_keep = true;
};

// A journal's only host, which wants all sensors, and a real ledger. The test takes the uplinks' place.
class GatewayRig {
 public:
  explicit GatewayRig(IntakeSettings intake = {}, const Campus& campus = two_floors_with(second),
                      JournalLimits limits = {})
      : collector(std::make_shared<const Campus>(campus)),
        settings{"gateway", {{"*"}}, std::move(intake)},
        limits_(limits) {
    restart();
  }

  Instant now() const { return {elapsed, collector.ledger.clock().origin_unix + elapsed + clock_error}; }
  Admission& admission() const { return host->admission(); }
  Spool& spool() const { return admission().spool; }

  void restart() {
    start();
    write();
  }
  // A new process, which has yet to read its journal.
  void start() {
    const auto ignore = [](auto&&...) {};
    host = std::make_unique<Host>(
        settings, disk.record, collector.ledger.campus(), never,
        Surroundings{[this] { return ++last_random_; }, ignore,
                     [this](std::string_view text) { lines += text; }, ignore, ignore, ignore},
        now());
    scribe_ = std::make_unique<Scribe>(disk.record, ++last_random_, limits_, transport_, disk, ignore);
  }

  // Commits all changes, and reads any cargo that the spool lacks.
  void write() {
    for (int turn = 0; turn == 0 || !host->leads() || spool().writes_needed() > spool().writes_ended() ||
                       spool().lacks_cargo();
         ++turn) {
      GROVE_ASSERT(turn < 1000);
      answer_host();
      poll_scribe();
    }
  }
  void poll_scribe(Micros patience = 0) {
    scribe_->exchange(*host, now(), patience);
    scribe_->work(scribe_time_ += 100 * millisecond);
    scribe_->exchange(*host, now(), patience);
  }
  Micros write_put_off_until() const { return scribe_->write_put_off_until(); }
  void answer_host() {
    host->review(now());
    if (const auto question = host->membership.question())
      host->hear(question->number, ask({0, question->report}), now());
  }
  GatewayAnswer ask(const GatewayReport& report) {
    collector.now = now().unix_time;
    auto answer = std::get<GatewayAnswer>(collector.commit(report));
    if (backed_up_at) answer.news.backup_age = elapsed - *backed_up_at;
    return answer;
  }
  // One report of seats, and its answer.
  void exchange(SegmentId segment) {
    write();
    SeatReport report = admission().seats.report(segment).value();
    report.journal = disk.record.journal;
    report.pass.roster = host->role().roster;
    host->hear_seats(segment, ask({segment, std::move(report)}), now());
  }
  // Returns the segment's newest lease.
  SpooledLease& settle(SegmentId segment) {
    for (int count = 0; count < 3; ++count) exchange(segment);
    return spool().leases_in(segment).back();
  }

  std::unique_ptr<SensorTable> new_table() const {
    return std::make_unique<SensorTable>(*host->campus(), host->settings.choice.in(*host->campus()),
                                         std::map<std::string, std::string>(), Mappings(),
                                         host->departed_sensors());
  }
  // The refusal given on the spot, or "".
  std::string offer(std::string_view sensor, Micros time_s, Sender sender = Sender::hears_refusals) {
    const std::unique_ptr<SensorTable> table = new_table();
    Batch batch(*table, now().unix_time);
    batch.add({sensor, "value", "1", now().unix_time - elapsed + time_s * second});
    lines.clear();
    last_refusals = admission().admit(batch, now(), {}, sender);
    const std::size_t start = lines.find("refused:");
    return lines.empty() ? "" : lines.substr(start + 8, lines.find('"', start) - start - 8);
  }

  Micros elapsed = 100 * second;
  Micros clock_error = 0;
  std::optional<Micros> backed_up_at;  // As the collector tells it.
  testing::LedgerRig collector;
  HostSettings settings;  // From the next restart on.
  MemoryHostDisk disk;
  std::string lines;
  Refusals last_refusals;
  std::unique_ptr<Host> host;

 private:
  JournalLimits limits_;
  testing::RecordingTransport transport_;
  std::unique_ptr<Scribe> scribe_;
  Micros scribe_time_ = 0;  // It runs ahead, so that a test's own time stands still during a write.
  std::uint64_t last_random_ = 1000;
};

}  // namespace grove::gateway
