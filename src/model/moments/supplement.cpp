#include "model/moments/supplement.h"

#include "model/moments/partial_codec.h"

namespace grove {
namespace {

// In the place of the number of partials, it says that the number of withdrawn ones comes first.
constexpr std::size_t withdrawals_follow = max_supplement_readings + 1;

Partial without_extremes(Partial partial) {
  if (partial.extremes.empty()) return partial;
  std::vector<CoverSeries> series = partial.cover->series;
  for (CoverSeries& part : series) part.has_extremes = false;
  partial.cover = make_cover(partial.cover->sensors, partial.cover->incarnation_sum, std::move(series));
  partial.extremes.clear();
  return partial;
}

}  // namespace

void Supplement::add_provisional(std::vector<Partial> more) {
  for (Partial& partial : more) partials.push_back(without_extremes(std::move(partial)));
}

void Supplement::withdraw(std::vector<Partial> more) {
  for (Partial& partial : more)
    partials.emplace_back(without_extremes(std::move(partial))).is_withdrawn = true;
}

std::uint64_t Supplement::reading_count() const {
  std::uint64_t count = 0;
  for (const Partial& partial : partials) count += partial.cell_count();
  return count;
}

void encode(ByteWriter& out, const Supplement& supplement) {
  encode(out, supplement.segment);
  encode(out, supplement.token);
  encode(out, supplement.first);
  encode(out, supplement.seal);
  if (const auto withdrawn = std::ranges::count_if(supplement.partials, &Partial::is_withdrawn);
      withdrawn > 0) {
    out.number(withdrawals_follow);
    out.number(withdrawn);
  }
  out.number(supplement.partials.size());
  PartialEncoder encoder;
  for (const Partial& partial : supplement.partials) encoder.encode(out, partial);
  encode(out, supplement.provisional_repeats);
  encode(out, supplement.withdrawn_repeats);
}

void decode(ByteReader& in, Supplement& supplement) {
  supplement = decode_supplement_before_format_5(in);
  std::uint64_t room = max_supplement_readings;
  for (std::vector<RepeatCells>* list : {&supplement.provisional_repeats, &supplement.withdrawn_repeats}) {
    decode(in, *list);
    for (const RepeatCells& cells : *list) {
      require_format(!cells.rounds.empty() && cells.rounds.end < no_round && !cells.sensors.empty() &&
                         cells.rounds.size() <= room / cells.sensors.size(),
                     "a supplement names too many repeats");
      room -= cells.rounds.size() * cells.sensors.size();
    }
  }
}

Supplement decode_supplement_before_format_5(ByteReader& in) {
  Supplement supplement;
  decode(in, supplement.segment);
  decode(in, supplement.token);
  decode(in, supplement.first);
  decode(in, supplement.seal);
  auto count = in.number<std::size_t>(withdrawals_follow);
  std::size_t withdrawn = 0;
  if (count == withdrawals_follow) {
    withdrawn = in.number<std::size_t>(max_supplement_readings);
    count = in.number<std::size_t>(max_supplement_readings);
  }
  require_format(withdrawn <= count && count <= in.remaining(), "a supplement is cut short");
  supplement.partials.resize(count);
  PartialDecoder decoder;
  for (Partial& partial : supplement.partials) {
    decoder.decode(in, partial);
    require_format(grove::reading_count(partial) == partial.cell_count() && partial.skips.empty() &&
                       partial.silent.empty(),
                   "a supplement has skips");
    partial.is_withdrawn = count-- <= withdrawn;
    require_format(!partial.is_withdrawn || partial.extremes.empty(), "a reading with extremes is withdrawn");
  }
  return supplement;
}

}  // namespace grove
