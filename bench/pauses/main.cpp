// loop_pauses CAMPUS EDITED_CAMPUS: the processor time of each job of a leader's loop that can grow with the
// campus. Every segment gets a gateway with one lease. There is no network and no store.
#include <fmt/core.h>

#include <ctime>
#include <iostream>

#include "nodes/api/copy_health.h"
#include "nodes/api/sensor_states.h"
#include "protocol/collector/inheritance.h"
#include "protocol/collector/orders.h"
#include "support/ledger_rig.h"

namespace grove {
namespace {

double thread_ms() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return static_cast<double>(time.tv_sec) * 1e3 + static_cast<double>(time.tv_nsec) / 1e6;
}

template <class Work>
void time_job(std::string_view name, Work work) {
  const double start = thread_ms();
  work();
  fmt::print("{:9.2f} ms  {}\n", thread_ms() - start, name);
}

// A leader's two ledgers: the one that is ahead, and the committed one with the rest of the state.
class TwoLedgers : testing::LedgerRig {
 public:
  explicit TwoLedgers(const std::shared_ptr<const Campus>& campus) : LedgerRig(campus) {
    log({SetCampus{campus}});
    on_commit = [this](const Command& command) { log({command}); };
    for (SegmentId id = 0; id < campus->segments.size(); ++id) {
      SensorSet sensors;
      for (const SensorId sensor : campus->segments[id].sensors) sensors.append(sensor);
      // Real tokens and journals are in no order.
      const std::uint64_t token = (id + 1) * 0x9e3779b97f4a7c15;
      if (!sensors.empty())
        holders_.push_back(testing::PlainJournal(*this, ~token, id).serve(token, sensors));
    }
    for (int round = 0; round < 20; ++round) log(next_round());
  }

  void time_calm_jobs() {
    state_.ledger().complete_below();
    time_job("completeness, when nothing has changed", [&] { state_.ledger().complete_below(); });
    const Bytes entry = writer_.write(1, now, next_round());
    time_job("applying a round's rows and seals", [&] { state_.apply_entry(++index_, entry); });
    time_job("completeness, when every lease has changed", [&] { state_.ledger().complete_below(); });
    time_job("the status: sensors", [&] { sensor_states(state_.ledger()); });
    time_job("the status: gateways' copies", [&] { CopyHealth(state_.ledger(), holders_.size()); });

    const Tempo tempo{1, 8, 8000};
    const RoundSet reached({0, ledger.campus()->nodes.size()});
    Grace grace(0);
    FlowControl flow;
    for (const Micros time : {second, 2 * second}) {
      // One lease is far ahead, so that no short cut applies.
      ledger.apply(skip(holders_.front(), round_ + time / second * 100), now);
      time_job("grace", [&] { grace.overdue(ledger, tempo, reached, {}, time, now); });
      time_job("credit", [&] { flow.update(ledger, {tempo}, time); });
    }
    std::size_t bytes = 0;
    std::function<Bytes()> finish;
    time_job("a checkpoint", [&] { finish = state_.draft(); });
    time_job("a checkpoint: finishing it, off the loop", [&] { bytes = finish().size(); });
    fmt::print("{:9.2f} MB  its size\n", static_cast<double>(bytes) / 1e6);
    std::optional<Ledger> copy;
    time_job("a new leader's copy of the ledger", [&] { copy = state_.ledger(); });
  }

  void time_epoch() {
    const Campus& campus = *ledger.campus();
    const SeriesRuns& runs = ledger.prepared_campus()->runs;
    const LinkRates rates = stated_rates(campus);
    const Plan plan = repair_plan(campus, rates, {});
    const Echo findings{.members = RoundSet({0, campus.nodes.size()})};
    time_job("an epoch: reading its survey", [&] {
      ends_of_half_heard_links(campus, findings);
      rates_from_survey(campus, findings);
    });
    time_job("an epoch: mending the plan", [&] { mend_plan(campus, runs, rates, plan); });
    time_job("an epoch: making the orders", [&] { orders_for(campus, runs, rates, plan); });
    time_job("an epoch: logging the plan", [&] { log({SetPlan{plan, rates}}); });
    time_job("a new leader's inheritance", [&] { inheritance_from(state_.ledger(), 2, 0); });
  }

  void time_edit(const Campus& as_written) {
    const auto next = std::make_shared<const Campus>(apply_edit(*ledger.campus(), as_written));
    const std::vector<Command> edit{SetCampus{
        .campus = next, .prepared = std::make_shared<PreparedCampus>(next, encode_numbered(*next))}};
    Bytes entry;
    time_job("an edit: the ledger that is ahead", [&] { ledger.apply(edit.front(), now); });
    time_job("an edit: writing its entry", [&] { entry = writer_.write(1, now, edit); });
    time_job("an edit: preparing it, off the loop",
             [&] { state_.expect(PreparedCampus::from(campus_at_head_of(entry))); });
    time_job("an edit: applying its entry", [&] { state_.apply_entry(++index_, entry); });
    time_job("an edit: completeness after it", [&] { state_.ledger().complete_below(); });
    time_job("an edit: cohorts of the ledger that is ahead",
             [&] { ledger.for_each_cohort([](const Cohort&) {}); });
    time_job("an edit: a checkpoint after it", [&] { state_.draft(); });
  }

 private:
  static AttachSource skip(const testing::Holder& holder, Round to) {
    AttachSource request = holder.request;
    request.attach.offered = {to, to};
    return request;
  }

  void log(const std::vector<Command>& commands) {
    state_.apply_entry(++index_, writer_.write(1, now, commands));
  }

  // One empty row of all sensors, and a seal from each lease that trails it.
  std::vector<Command> next_round() {
    now += ledger.clock().period;
    std::uint64_t incarnation_sum = 0;
    std::vector<SensorRange> ranges;
    std::vector<Command> commands;
    for (const testing::Holder& holder : holders_) {
      const Attach& attach = holder.request.attach;
      ranges.insert(ranges.end(), attach.sensors.ranges().begin(), attach.sensors.ranges().end());
      incarnation_sum += holder.grant.incarnation * attach.sensors.size();
      commands.emplace_back(Supplement{holder.request.segment, attach.token, 0, 0, {round_ / 2, true}});
    }
    std::vector<CoverSeries> series;
    const Campus& campus = *ledger.campus();
    series.reserve(campus.series.size());
    for (SeriesId id = 0; id < campus.series.size(); ++id)
      series.push_back(
          CoverSeries::of(id, campus.series[id].sensor_count, campus.metrics[campus.series[id].metric]));
    Partial row{{round_, round_ + 1}, make_cover(*SensorSet::from_disjoint(ranges), incarnation_sum, series)};
    row.silent = row.cover->sensors;
    row.size_records();
    row.clear_extremes();
    row.clear_bands();
    commands.emplace_back(std::move(row));
    ++round_;
    for (const Command& command : commands) {
      if (!std::get<bool>(ledger.apply(command, now)))
        throw std::logic_error("the ledger has refused a command");
    }
    ledger.finish_entry(false, now);
    return commands;
  }

  struct State : CollectorState {
    void expect(std::shared_ptr<const PreparedCampus> campus) { expected_campus_ = kept = std::move(campus); }

    std::shared_ptr<const PreparedCampus> kept;
  } state_;
  EntryWriter writer_;
  LogIndex index_ = 0;
  Round round_ = 0;
  std::vector<testing::Holder> holders_;
};

}  // namespace
}  // namespace grove

int main(int count, char** arguments) try {
  if (count != 3) throw grove::UserError("usage: loop_pauses CAMPUS EDITED_CAMPUS");
  grove::TwoLedgers ledgers(std::make_shared<const grove::Campus>(grove::load_campus(arguments[1])));
  ledgers.time_calm_jobs();
  ledgers.time_epoch();
  ledgers.time_edit(grove::load_campus(arguments[2]));
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
