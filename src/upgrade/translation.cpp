#include "upgrade/translation.h"

#include <array>

#include "upgrade/former_owners.h"

// Each function mirrors the `save` of the servers' class of that name. A part whose layout is still that of
// format 9 saves itself.
namespace grove::upgrade {
namespace {

template <class Part>
Bytes stored_form_of(const Part& part) {
  Bytes bytes;
  ByteWriter out(bytes);
  part.save(out);
  return bytes;
}

// Format 9 has a row for each sensor, and the servers store neighbours with equal rows as one run. Calls
// next_row() for each sensor in order, and then write_run(SensorRange, row) for each run.
template <class NextRow, class WriteRun>
void write_runs(ByteWriter& out, std::size_t sensor_count, NextRow next_row, WriteRun write_run) {
  std::vector<std::pair<SensorRange, std::invoke_result_t<NextRow, SensorId>>> runs;
  for (SensorId id = 0; id < sensor_count; ++id) {
    const auto row = next_row(id);
    if (runs.empty() || runs.back().second != row) runs.emplace_back(SensorRange{id}, row);
    runs.back().first.end = id + 1;
  }
  out.number(runs.size());
  for (const auto& [sensors, row] : runs) write_run(sensors, row);
}

void write_frontiers(ByteWriter& out, const format_9::Frontiers& frontiers) {
  const Bytes stored = stored_form_of(frontiers);
  ByteReader in(stored);
  const auto starts = decoded<std::vector<Round>>(in);
  const auto incarnations = decoded<std::vector<std::uint64_t>>(in);
  const auto expected = decoded<Bytes>(in);
  write_runs(
      out, starts.size(), [&](SensorId id) { return std::tuple(starts[id], incarnations[id], expected[id]); },
      [&](SensorRange sensors, const auto& row) {
        encode_all(out, sensors.end - sensors.first, std::get<0>(row), std::get<1>(row), std::get<2>(row));
      });
  out.raw(in.rest());
}

void write_leases(ByteWriter& out, const format_9::Leases& leases) {
  const Bytes stored = stored_form_of(leases);
  ByteReader in(stored);
  auto all = decoded<std::vector<format_9::Lease>>(in);
  std::ranges::sort(all, {}, &format_9::Lease::token);
  encode(out, all);
  const auto holders = decoded<std::vector<std::uint64_t>>(in);
  // The servers keep no token of a holder that is forgotten.
  const auto holding_of = [&](SensorId id) {
    const format_9::Lease* const lease = leases.last_holder_of(id);
    return std::pair(holders[id] != 0, lease != nullptr && lease->sensors.contains(id) ? holders[id] : 0);
  };
  write_runs(out, holders.size(), holding_of, [&](SensorRange sensors, const auto& holding) {
    encode_all(out, sensors.end - sensors.first, holding.first, holding.second);
  });
  out.raw(in.rest());
}

void write_activity(ByteWriter& out, const format_9::Activity& activity) {
  using History = std::array<std::uint64_t, 12>;
  const Bytes stored = stored_form_of(activity);
  ByteReader in(stored);
  const auto next_history = [&](SensorId) {
    History history;
    for (std::uint64_t& field : history) field = in.number();
    return history;
  };
  write_runs(out, in.number(), next_history, [&](SensorRange sensors, const History& history) {
    out.number(sensors.end);
    for (const std::uint64_t field : history) out.number(field);
  });
  out.raw(in.rest());
}

// Of the leases that have ended.
Round end_of_settled_repeats(const format_9::Ledger& ledger) {
  Round end = 0;
  for (const auto& [token, lease] : ledger.leases().ended()) {
    if (lease.seating) end = std::max(end, lease.repeated_below);
  }
  return end;
}

}  // namespace

Bytes Translation::checkpoint(const format_9::Replay& state, std::uint32_t version_at_log_start) {
  Bytes bytes;
  ByteWriter out(bytes);
  out.number(written_format);
  write(out, state.ledger);
  state.reader.save(out);
  write_activity(out, state.activity);
  state.tokens.save(out);
  write_unknown_owners(out, state, state.ledger.pace_, version_at_log_start);
  state.tags.save(out);
  encode(out, state.forks);
  state.repeats.save(out);
  return bytes;
}

void Translation::write(ByteWriter& out, const format_9::Ledger& ledger) {
  constexpr bool has_campus = true;
  encode_all(out, has_campus, ledger.campus_, ledger.effective_rounds_, ledger.clock_);
  write_frontiers(out, ledger.frontiers_);
  write_leases(out, ledger.leases_);
  encode_all(out, ledger.plan_, ledger.present_, ledger.readings_end_, ledger.strays_, ledger.roll_call_,
             ledger.founded_unix_, ledger.may_lack_edits_, ledger.journals_, ledger.editable_from_,
             ledger.complete_at_restore_);
  ledger.stand_ins_.save(out);
  ledger.seats_.save(out);
  out.number(end_of_settled_repeats(ledger));
  out.number(0);  // It has no gaps.
  encode_all(out, ledger.pace_, ledger.survivors_);
  // No source could state a replay, and the last two rounds with readings were not kept.
  encode_all(out, RoundSet(), Round{0});
  encode_all(out, Round{0}, Round{0});
}

void Translation::write(ByteWriter& out, const format_9::LostLog& lost) {
  constexpr bool has_edits = false;
  encode_all(out, lost, has_edits);
}

}  // namespace grove::upgrade
