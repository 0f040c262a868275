#pragma once

#include <span>
#include <utility>

#include "model/moments/forecast.h"
#include "model/moments/partial.h"

namespace grove {

// What both ends of a stream have learnt about one series of one cover.
struct SeriesModel {
  SeriesModel(const CoverSeries& part, RecordShape shape);

  [[gnu::always_inline]] void expect_count(std::uint32_t count) {
    last_count = count;
    if (count > 0) sum.rescale(std::exchange(sum_count, count), count);
    if (count > 1) spread.rescale(std::exchange(spread_count, count - 1), count - 1);
  }

  Forecast skipped;
  Forecast sum;
  Forecast spread;
  std::uint32_t last_count;
  // How many readings the two forecasts are for. An empty record teaches neither, and one reading has no
  // spread.
  std::uint32_t sum_count = 0;
  std::uint32_t spread_count = 0;

  GROVE_FIELDS(skipped, sum, spread, last_count, sum_count, spread_count)
};

enum class RecordForm : std::uint8_t {
  plain,    // Every field in its full width.
  full,     // Residuals of the sums. Nobody skips.
  counted,  // Residuals of the counts and the sums.
  empty,    // Nothing, since everybody skips.
  // Counts where they change, and residuals of the sums. It takes the place of `counted` beside waves, whose
  // counts move in steps, as senders come and go.
  stepped,
};

struct CodedRecords {
  RecordForm form = RecordForm::plain;
  ByteView bytes;  // Until the thread codes more.
};

// There is a model for each series of the cover. `follows` says that they last saw the round before.
// The result is never longer than the plain form.
CodedRecords encode_records(const Partial& partial, std::span<SeriesModel> models, bool follows,
                            bool has_waves = false);
// A wave's are always stepped.
ByteView encode_wave_records(const Partial& wave, std::span<SeriesModel> models, bool follows);
// Fills partial.records, for its rounds and cover. Throws MalformedInput.
void decode_records(ByteReader& in, RecordForm form, std::span<SeriesModel> models, bool follows,
                    Partial& partial, bool has_waves = false);

}  // namespace grove
