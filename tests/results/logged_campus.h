#pragma once

#include <functional>
#include <map>
#include <optional>

#include "io/net/event_loop.h"
#include "protocol/collector/collector_host.h"
#include "protocol/ledger/ledger.h"
#include "protocol/seats/sensors_digest.h"
#include "results/listing.h"
#include "results/result_store.h"

namespace grove {

// A real ledger and result store over a log in memory, with no network.
class LoggedCampus {
 public:
  // A sensor's steps in a round, or nothing for a skip.
  using ValueOf = std::function<std::optional<std::uint64_t>(SensorId, Round)>;

  // A test must not meet retention or a merge by chance.
  static constexpr Micros no_upkeep = 86'400 * second;

  LoggedCampus(Campus campus, std::filesystem::path folder, Micros upkeep_period = no_upkeep)
      : folder_(std::move(folder)), upkeep_period_(upkeep_period) {
    std::filesystem::remove_all(folder_);
    if (campus.retention != 0) retained_from_ = EventLoop::unix_time() - campus.retention;
    open();
    commit({SetCampus{std::make_shared<Campus>(std::move(campus))}});
  }
  ~LoggedCampus() {
    store_.reset();
    std::filesystem::remove_all(folder_);
  }

  const Ledger& ledger() const { return ledger_; }
  ResultStore& store() { return *store_; }
  View view() {
    store_->refresh_completeness(ledger_);
    return store_->view();
  }

  void commit(const std::vector<Command>& commands) {
    last_index_ += 2;  // Consensus keeps entries of its own in between.
    const Bytes& entry = entries_[last_index_] = writer_.write(1, unix_time, commands);
    apply(last_index_, entry);
  }
  void start_chapter() { writer_ = {}; }

  // Takes or resumes the lease on a segment, with nothing to offer before `first`.
  void attach(SegmentId segment, Round first = 0, bool binding = false, Dating dating = {}) {
    const SensorSet sensors = sensors_of(segment);
    const Attach request{.token = token_of(segment),
                         .sensors = sensors,
                         .sensors_digest = sensors_digest(*ledger_.campus(), sensors),
                         .offered = {first, first + 1}};
    commit({AttachSource{.segment = segment,
                         .attach = request,
                         .binding = binding,
                         .dating = dating,
                         .pass = passes_[segment]}});
  }
  // The same for a gateway, which alone may send supplements.
  void attach_gateway(SegmentId segment) {
    SeatReport report{.journal = segment + 1};
    commit({GatewayReport{segment, HostReport{.proposal = report.journal}}});
    report.wanted = sensors_of(segment);
    report.wanted_digest = sensors_digest(*ledger_.campus(), report.wanted);
    report.origin_unix = ledger_.clock().origin_unix;
    ++report.serial;
    commit({GatewayReport{segment, report}});
    const GatewayAnswer answer = ledger_.peek(GatewayReport{segment, report}, unix_time).value();
    const SeatOffer offer = std::get<SeatAnswer>(answer.content).offer.value();
    report.leases = {{token_of(segment), offer.order, report.wanted_digest, offer.seats}};
    ++report.serial;
    commit({GatewayReport{segment, report}});
    passes_[segment] = report.pass;
    attach(segment, 0, true);
  }
  void attach_all(Round first = 0) {
    for (SegmentId segment = 0; segment < ledger_.campus()->segments.size(); ++segment)
      attach(segment, first);
  }

  Partial partial(std::span<const SegmentId> segments, RoundRange rounds, const ValueOf& value_of) const {
    const Campus& campus = *ledger_.campus();
    std::vector<SensorRange> ranges;
    std::vector<CoverSeries> series;
    std::uint64_t incarnation_sum = 0;
    std::map<SeriesId, std::vector<Record>> sums;
    std::map<std::pair<SeriesId, std::uint32_t>, Extremes> extremes;
    Partial made{rounds};
    for (const SegmentId segment : segments) {
      for (const SensorId id : campus.segments[segment].sensors) {
        ranges.push_back({id, id + 1});
        series.push_back(
            {campus.sensors[id].series, 1, campus.metric_of(id).steps, campus.metric_of(id).has_extremes});
        incarnation_sum += incarnations_.at(segment);
        std::vector<Record>& by_round = sums.try_emplace(series.back().series, rounds.size()).first->second;
        for (std::uint32_t offset = 0; offset < rounds.size(); ++offset) {
          const std::optional<std::uint64_t> value = value_of(id, rounds.first + offset);
          if (!value) made.skips.push_back({id, offset, offset + 1});
          if (value && series.back().has_extremes)
            extremes[{series.back().series, offset}].merge(Extremes::of(*value, id));
          by_round[offset].count += value ? 1 : 0;
          by_round[offset].sum += value.value_or(0);
          by_round[offset].sum_squares += Uint128{value.value_or(0)} * value.value_or(0);
        }
      }
    }
    normalize_skips(made.skips);
    made.cover = make_cover(*SensorSet::from_disjoint(ranges), incarnation_sum, series);
    pack_records(made, [&](std::size_t index, std::uint32_t offset) {
      return sums[made.cover->series[index].series][offset];
    });
    made.clear_extremes();
    for_each_extremes(made, rounds, [&](std::size_t index, std::uint32_t offset, Extremes& cell) {
      cell = extremes[{made.cover->series[index].series, offset}];
    });
    return made;
  }
  void report(SegmentId segment, RoundRange rounds, const ValueOf& value_of) {
    commit({partial({&segment, 1}, rounds, value_of)});
  }

  // Under a gateway's lease: the seal trails at `sealed_below`, and these readings are added to sent rounds.
  struct LateReading {
    SensorId sensor = 0;
    Round round = 0;
    std::uint64_t steps = 0;
  };
  Supplement supplement(SegmentId segment, Round sealed_below,
                        const std::vector<LateReading>& readings) const {
    const Campus& campus = *ledger_.campus();
    const std::uint64_t token = token_of(segment);
    const std::uint64_t first = ledger_.leases().active().at(token).supplements;
    Supplement made{segment, token, first, first + readings.size(), {sealed_below, true}};
    for (const LateReading& late : readings) {
      Partial& added = made.partials.emplace_back(RoundRange{late.round, late.round + 1});
      added.cover = make_cover(*SensorSet::from_disjoint({{late.sensor, late.sensor + 1}}), 0,
                               {{campus.sensors[late.sensor].series, 1, campus.metric_of(late.sensor).steps,
                                 campus.metric_of(late.sensor).has_extremes}});
      added.extremes.assign(added.extremes_count(), Extremes::of(late.steps, late.sensor));
      pack_records(added, [&](std::size_t, std::uint32_t) {
        return Record{1, late.steps, Uint128{late.steps} * late.steps};
      });
    }
    return made;
  }

  struct Checkpoint {
    LogIndex index = 0;
    Ledger ledger;
    Bytes reader;
  };
  Checkpoint checkpoint() const {
    Checkpoint saved{last_index_, ledger_};
    ByteWriter out(saved.reader);
    reader_.save(out);
    return saved;
  }

  // Starts the store again, from a checkpoint or from the start of the log, after `tamper` had its folder.
  void restart(
      const std::optional<Checkpoint>& from,
      const std::function<void(const std::filesystem::path&)>& tamper = [](const auto&) {}) {
    store_.reset();
    tamper(folder_ / "blocks");
    open();
    ledger_ = from ? from->ledger : Ledger();
    if (from) {
      ByteReader in(from->reader);
      reader_.load(in);
      store_->on_restored(from->index, ledger_);
    }
    for (auto entry = entries_.upper_bound(from ? from->index : 0); entry != entries_.end(); ++entry) {
      apply(entry->first, entry->second);
    }
  }
  // As an operator's override does. Restart from that checkpoint next.
  void cut_log_after(const Checkpoint& checkpoint) {
    entries_.erase(entries_.upper_bound(last_index_ = checkpoint.index), entries_.end());
    start_chapter();
  }

  Micros unix_time = 1'700'000'003'217'000;  // On no boundary of a slot.

 private:
  void open() {
    store_.emplace(folder_, PeerLine(), [] {}, upkeep_period_);
    store_->set_expiry({retained_from_});
  }
  std::uint64_t token_of(SegmentId segment) const {
    return segment + 1 + (std::uint64_t{ledger_.campus()->version} << 32);
  }

  SensorSet sensors_of(SegmentId segment) const {
    SensorSet sensors;
    for (const SensorId id : ledger_.campus()->segments[segment].sensors) sensors.append(id);
    return sensors;
  }

  void apply(LogIndex index, ByteView bytes) {
    const LogEntry entry = reader_.read(bytes);
    AppliedEntry applied{.index = index, .opens_chapter = entry.opens_chapter};
    for (std::uint32_t position = 0; position < entry.commands.size(); ++position) {
      const Command& command = entry.commands[position];
      const std::shared_ptr<const Campus> before = ledger_.campus();
      const Ledger::Outcome outcome = ledger_.apply(command, entry.unix_time);
      if (before != ledger_.campus()) {
        tags_ = before ? std::make_shared<TagHistory>(*tags_) : std::make_shared<TagHistory>();
        if (before) tags_->add_edit(*before, *ledger_.campus());
        store_->set_tag_history(tags_);
      }
      if (const auto* grant = std::get_if<Grant>(&outcome)) {
        incarnations_[std::get<AttachSource>(command).segment] = grant->incarnation;
      } else if (const auto* is_taken = std::get_if<bool>(&outcome); is_taken != nullptr && !*is_taken) {
        applied.rejected.push_back(position);
      }
    }
    ledger_.finish_entry(entry.opens_chapter, entry.unix_time);
    if (!store_->can_apply()) store_->keep_up();
    store_->on_applied(applied, entry, ledger_);
  }

  std::filesystem::path folder_;
  Micros upkeep_period_;
  std::map<LogIndex, Bytes> entries_;
  LogIndex last_index_ = 0;
  EntryWriter writer_;
  EntryReader reader_;
  Ledger ledger_;
  std::shared_ptr<TagHistory> tags_;  // A restart from a checkpoint does not take it back.
  std::map<SegmentId, std::uint64_t> incarnations_;
  std::map<SegmentId, std::optional<Pass>> passes_;
  Micros retained_from_ = 0;
  std::optional<ResultStore> store_;
};

}  // namespace grove
