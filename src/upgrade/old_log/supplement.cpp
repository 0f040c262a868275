#include "upgrade/old_log/supplement.h"

#include "model/moments/partial_codec.h"

namespace grove::old {
namespace {

// In the place of the number of partials, it says that the number of withdrawn ones comes first.
constexpr std::size_t withdrawals_follow = max_supplement_readings + 1;

}  // namespace

std::uint64_t Supplement::reading_count() const {
  std::uint64_t count = 0;
  for (const Partial& partial : partials) count += partial.cell_count();
  return count;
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
  if (count == withdrawals_follow) {
    supplement.withdrawn = in.number<std::size_t>(max_supplement_readings);
    count = in.number<std::size_t>(max_supplement_readings);
  }
  require_format(supplement.withdrawn <= count && count <= in.remaining(), "a supplement is cut short");
  supplement.partials.resize(count);
  PartialDecoder decoder(RecordOrder::by_series);
  for (Partial& partial : supplement.partials) {
    decoder.decode(in, partial);
    require_format(grove::reading_count(partial) == partial.cell_count() && partial.skips.empty() &&
                       partial.silent.empty(),
                   "a supplement has skips");
    require_format(count-- > supplement.withdrawn || partial.extremes.empty(),
                   "a reading with extremes is withdrawn");
  }
  return supplement;
}

}  // namespace grove::old
