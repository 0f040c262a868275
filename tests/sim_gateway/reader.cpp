#include "sim_gateway/reader.h"

#include <fmt/format.h>

#include "sim_gateway/tally.h"

namespace grove::sim {
namespace {

std::string describe(const Seats& seats, const Campus& campus) {
  std::string text;
  seats.for_each([&](SensorId id, const Seat& seat) {
    text += fmt::format(" {}#{}/{}:{}-{}", campus.sensors[id].name, id, campus.sensors[id].series,
                        seat.rounds.first, seat.is_open() ? "" : std::to_string(seat.rounds.end));
  });
  return text;
}

contract::Totals totals_of(const Reader::Row& row, const Metric& metric) {
  const auto [least, step] = scale_of(metric);
  const Int128 count = row.count;
  const auto sum = static_cast<Int128>(row.sum) * step;
  return {row.count, static_cast<Uint128>(count * least + sum),
          static_cast<Uint128>(count * least * least + 2 * sum * least) + row.sum_squares * step * step};
}

}  // namespace

Timeline timeline_of(const Ledger& ledger) {
  Timeline timeline{.campus = ledger.campus(), .namesakes = ledger.namesakes()};
  for (std::uint32_t version = 1; version <= ledger.campus()->version; ++version)
    timeline.version_starts.push_back(ledger.effective_round(version));
  timeline.set_stand_ins(ledger.stand_ins().rounds());
  return timeline;
}

Reader::Reader(Scene& scene) : scene_(scene) {
  scene.world.audited = false;
  scene.world.on_applied = std::bind_front(&Reader::follow, this);
}

contract::Rows Reader::rows_by_round() const {
  contract::Rows rounds;
  for (const auto& [place, row] : results_.rows) {
    const Campus& campus = *results_.campus;
    rounds.emplace(place.first, totals_of(row, campus.metrics[campus.series[place.second].metric]));
  }
  return rounds;
}

bool Reader::has_open_rows() const {
  const RoundRange open{results_.final_below, no_round};
  return results_.rows.lower_bound({open.first, 0}) != results_.rows.end() ||
         (previews_ && !previews_->occupied(open, [](SeriesId) { return true; }).empty());
}

void Reader::restore(const Results& backup) {
  results_ = backup;
  results_.complete_below.clear();
  scene_.committed_index = backup.index;
  scene_.contract.restore(backup.final_below);
}

void Reader::follow(const AppliedEntry& applied, const LogEntry& entry, const Ledger& ledger) {
  if (applied.index <= results_.index || !ledger.campus()) return;
  scene_.committed_index = results_.index = applied.index;
  scene_.clock = ledger.clock();
  results_.campus = ledger.campus();
  World& world = scene_.world;
  for (std::uint32_t position = 0; position < entry.commands.size(); ++position) {
    const Command& command = entry.commands[position];
    if (std::ranges::count(applied.rejected, position) > 0) continue;
    for_each_partial(command, [&](const Partial& partial) { add(partial); });
    if (const auto* partial = std::get_if<Partial>(&command)) tally(Sight::wave, partial->waves.size());
    if (const auto* supplement = std::get_if<Supplement>(&command))
      tally(Sight::supplement, supplement->partials.size());
    if (const auto* edit = std::get_if<SetCampus>(&command);
        edit != nullptr && edit->campus == ledger.campus()) {
      follow_edit(*edit->campus);
      world.log("the log", fmt::format("has version {} from round {}", edit->campus->version,
                                       ledger.effective_round(edit->campus->version)));
    }
  }
  for (const Repeat& repeat : applied.repeats) add(repeat, *ledger.campus());
  previews_ = applied.previews;
  for (SeriesId series = 0; series < results_.complete_below.size(); ++series) {
    const RoundSet repeated = intersection(applied.repeated, RoundSet({0, results_.complete_below[series]}));
    for (const RoundRange rounds : repeated.ranges()) {
      for (Round round = rounds.first; round < rounds.end; ++round) changed_.emplace(round, series);
    }
  }
  for (const Command& command : entry.commands) {
    if (const auto* expiry = std::get_if<Expire>(&command); expiry != nullptr && expiry->by_operator)
      on_retirement(*expiry, ledger);
  }
  if (world.verbose) tell_seats(ledger);
  show_complete(ledger);
  show_final(ledger);
}

void Reader::follow_edit(const Campus& campus) {
  std::map<std::string_view, const Sensor*> in_service;
  for (const Sensor& sensor : campus.sensors.stored()) {
    if (!sensor.retired()) in_service[sensor.name] = &sensor;
    const contract::Sensor number = number_of(sensor.name);
    if (scene_.sensors.emplace(sensor.name, Scene::SensorState{number}).second && campus.version > 1)
      scene_.contract.place(number, {});
  }
  for (auto& [name, state] : scene_.sensors) {
    const Sensor* const sensor = in_service[name];
    const std::string segment = sensor != nullptr ? campus.segments[sensor->segment].name : "";
    const contract::Place place =
        sensor != nullptr ? contract::Place{sensor->series, sensor->hold} : contract::Place{};
    scene_.contract.place(state.number, place);
    const std::string metric =
        sensor != nullptr ? campus.metrics[campus.series[sensor->series].metric].name : "";
    if (!state.segment.empty() && owner_of(state.segment) != owner_of(segment))
      scene_.contract.doubt_holds(state.number);
    if (!state.segment.empty() && state.metric != metric) scene_.contract.doubt_running_holds(state.number);
    state.segment = segment;
    state.metric = metric;
    state.hold = place.hold;
  }
}

Reader::Row& Reader::change(Round round, SeriesId series) {
  const std::vector<Round>& complete = results_.complete_below;
  if (round < (series < complete.size() ? complete[series] : results_.final_below))
    changed_.emplace(round, series);
  return results_.rows[{round, series}];
}

void Reader::add(const Partial& partial) {
  const auto row_at = [&](std::size_t index, std::uint32_t offset) -> Row& {
    return change(partial.rounds.first + offset, partial.cover->series[index].series);
  };
  for_each_record(partial, [&](std::size_t index, std::uint32_t offset, const Record& record) {
    if (record.count == 0 && record.sum == 0 && record.sum_squares == 0) return;
    Row& row = row_at(index, offset);
    row.count += record.count;
    row.sum += record.sum;
    row.sum_squares += record.sum_squares;
  });
  for_each_extremes(partial, partial.rounds,
                    [&](std::size_t index, std::uint32_t offset, const Extremes& more) {
                      row_at(index, offset).extremes.merge(more);
                    });
  for_each_bands(partial, partial.rounds, [&](std::size_t index, std::uint32_t offset, auto counts) {
    for (std::size_t band = 0; band < counts.size(); ++band)
      row_at(index, offset).bands.at(band) += counts[band];
  });
}

void Reader::add(const Repeat& repeat, const Campus& campus) {
  for (Round round = repeat.rounds.first; round < repeat.rounds.end; ++round)
    add(change(round, campus.sensors[repeat.sensor].series), repeat, campus);
}

void Reader::add(Row& row, const Repeat& repeat, const Campus& campus) {
  ++row.count;
  row.sum += repeat.steps;
  row.sum_squares += Uint128{repeat.steps} * repeat.steps;
  const std::vector<std::uint64_t>& edges = campus.metric_of(repeat.sensor).band_edges;
  ++row.bands.at(std::ranges::upper_bound(edges, repeat.steps) - edges.begin());
  if (campus.metric_of(repeat.sensor).has_extremes)
    row.extremes.merge(Extremes::of(repeat.steps, repeat.sensor));
}

// As in the API, a row has the repeats that are not written yet.
void Reader::show(Round round, SeriesId series, const Campus& campus) {
  const auto found = results_.rows.find({round, series});
  Row row = found == results_.rows.end() ? Row{} : found->second;
  previews_->for_each(
      {round, round + 1}, [&](SeriesId each) { return each == series; },
      [&](SeriesId, std::span<const Repeat> repeats) {
        for (const Repeat& repeat : repeats) add(row, repeat, campus);
      });
  const Metric& metric = campus.metrics[campus.series[series].metric];
  const auto [least, step] = scale_of(metric);
  contract::Totals totals = totals_of(row, metric);
  if (metric.has_extremes && (row.count > 0 || !row.extremes.empty()))
    totals.extremes = {least + row.extremes.min * step, least + row.extremes.max * step};
  for (std::size_t band = 0; !metric.bands.empty() && row.count > 0 && band < lower_edges.size(); ++band)
    totals.bands[lower_edges.at(band)] = row.bands.at(band);
  scene_.contract.see_complete(series, round, totals);
}

void Reader::show_complete(const Ledger& ledger) {
  const Campus& campus = *ledger.campus();
  for (const auto& [round, series] : std::exchange(changed_, {})) show(round, series, campus);
  const std::vector<Round> ends = ledger.complete_below();
  results_.complete_below.resize(ends.size(), results_.final_below);
  for (SeriesId series = 0; series < ends.size(); ++series) {
    Round& round = results_.complete_below[series];
    if (ends[series] < round)
      throw Violation(fmt::format("a complete row is so no longer, in round {} of series {}, up to {}",
                                  ends[series], series, round));
    for (; round < ends[series]; ++round) show(round, series, campus);
  }
}

void Reader::show_final(const Ledger& ledger) {
  if (ledger.final_below() < results_.final_below) throw Violation("a final round opens again");
  if (ledger.final_below() == results_.final_below) return;
  const Campus& campus = *ledger.campus();
  const Timeline timeline = timeline_of(ledger);
  if (scene_.world.verbose)
    scene_.world.log("the log",
                     fmt::format("is final below {} in round {}", ledger.final_below(), scene_.round()));
  for (Round& round = results_.final_below; round < ledger.final_below(); ++round) {
    contract::Expected expected;
    campus.sensors.for_each([&](SensorId id, const Sensor& sensor) {
      if (timeline.expects(id, round)) expected.emplace(number_of(sensor.name), sensor.series);
    });
    scene_.contract.see_final(round, std::move(expected));
  }
}

void Reader::tell_seats(const Ledger& ledger) {
  const Campus& campus = *ledger.campus();
  for (const auto& [key, account] : ledger.seats().accounts()) {
    std::string text =
        fmt::format("{}{}{}", account.is_retired ? "retired;" : "", account.has_waiting_lease ? "waits;" : "",
                    ledger.seats().awaited().contains(key) ? "awaited;" : "");
    for (const std::uint64_t token : account.leases)
      text += describe(ledger.leases().find(token)->seating->seats, campus) + ';';
    if (account.offer) text += " offered" + describe(account.offer->seats, campus);
    if (std::exchange(told_[key], text) != text)
      scene_.world.log(fmt::format("journal {} in segment {}", key.journal % 1000, key.segment), text);
  }
}

}  // namespace grove::sim
