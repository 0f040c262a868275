#include "model/moments/wave_codec.h"

#include <ranges>
#include <utility>

#include "base/assert.h"
#include "model/moments/band_codec.h"
#include "model/moments/extremes_codec.h"
#include "model/moments/name_codec.h"

namespace grove {
namespace {

// In the place of the number of waves.
constexpr std::size_t as_before = 0;

// Where a series may have been learnt. It is asked for series in rising order.
struct Teacher {
  SeriesFinder finder;
  const SeriesModels& models;
  bool has_same_readings = false;
};

}  // namespace

bool WaveCodec::is_as_before(const Partial& partial) const {
  return std::ranges::equal(waves_, partial.waves, [](const Wave& known, const Partial& wave) {
    return known.shift == wave.shift && known.cover->series == wave.cover->series;
  });
}

WaveCodec::Wave& WaveCodec::carry_over(std::vector<Wave>& former, Round shift) {
  const auto known = std::ranges::lower_bound(former, shift, {}, &Wave::shift);
  return waves_.emplace_back(known != former.end() && known->shift == shift ? std::move(*known)
                                                                            : Wave{shift});
}

void WaveCodec::set_series(SensorSet series, const Cover& cover, const SeriesModels& models) {
  const Wave& before = waves_.back();
  Wave after{before.shift, std::move(series)};
  after.cover = narrow_cover(cover, after.series);
  after.models = SeriesModels(*after.cover, models.order());
  std::vector<Teacher> nearest_first;
  for (const Wave& wave : std::views::reverse(waves_)) {
    if (wave.cover) nearest_first.push_back({SeriesFinder(*wave.cover), wave.models, &wave == &before});
  }
  nearest_first.push_back({SeriesFinder(cover), models});
  for (std::size_t index = 0; index < after.models.size(); ++index) {
    for (Teacher& teacher : nearest_first) {
      const std::optional<std::size_t> found = teacher.finder.find(after.cover->series[index].series);
      if (!found) continue;
      after.models.copy(index, teacher.models, *found);
      if (!teacher.has_same_readings) after.models.forget_count(index);
      break;
    }
  }
  waves_.back() = std::move(after);
}

void WaveCodec::encode(ByteWriter& out, const Partial& partial, const SeriesModels& models, bool follows) {
  GROVE_ASSERT(!partial.waves.empty());
  const bool lists_waves = !is_as_before(partial);
  out.number(lists_waves ? partial.waves.size() : as_before);
  std::vector<Wave> former;
  if (lists_waves) former.swap(waves_);
  for (std::size_t index = 0; index < partial.waves.size(); ++index) {
    const Partial& wave = partial.waves[index];
    GROVE_ASSERT(wave.rounds == wave_rounds(partial.rounds, wave.shift));
    if (lists_waves) {
      const Round step = wave.shift - (index == 0 ? 0 : waves_.back().shift);
      const Wave& known = carry_over(former, wave.shift);
      SensorSet series = series_ids(*wave.cover);
      out.number(step * 2 + (series != known.series ? 1 : 0));
      if (series != known.series) {
        encode_changes(out, known.series, series);
        set_series(std::move(series), *partial.cover, models);
      }
    }
    GROVE_ASSERT(waves_[index].cover->series == wave.cover->series);
    out.raw(encode_wave_records(wave, waves_[index].models, follows));
    if (!wave.cover->with_extremes.empty()) out.raw(encode_extremes(wave, models.order()));
    out.raw(encode_bands(wave));
  }
}

void WaveCodec::decode(ByteReader& in, Partial& partial, const SeriesModels& models, bool follows,
                       std::size_t max_bytes) {
  const std::size_t listed = in.count();
  std::vector<Wave> former;
  if (listed != as_before) former.swap(waves_);
  const std::size_t count = listed != as_before ? listed : waves_.size();
  require_format(count > 0, "a partial refers to waves that were never named");
  std::size_t bytes = 0;
  for (std::size_t index = 0; index < count; ++index) {
    if (listed != as_before) {
      const std::uint64_t head = in.number(2 * partial.rounds.end);
      require_format(head / 2 > 0, "a partial's waves are out of order");
      const Wave& known = carry_over(former, head / 2 + (index == 0 ? 0 : waves_.back().shift));
      if (head % 2 == 1) set_series(decode_changes(in, known.series), *partial.cover, models);
    }
    Wave& known = waves_[index];
    require_format(known.cover && known.shift < partial.rounds.end, "a partial has an impossible wave");
    Partial& wave = index < partial.waves.size() ? partial.waves[index] : partial.waves.emplace_back();
    wave.rounds = wave_rounds(partial.rounds, wave.shift = known.shift);
    wave.cover = known.cover;
    bytes += sizeof(Partial) + wave.cover->sensors.ranges().size_bytes() + wave.unpacked_bytes();
    require_format(bytes <= max_bytes, "a partial is too large");
    decode_records(in, RecordForm::stepped, known.models, follows, wave);
    wave.extremes.clear();
    if (!wave.cover->with_extremes.empty()) decode_extremes(in, wave, models.order());
    decode_bands(in, wave);
  }
  partial.waves.resize(count);
}

std::size_t WaveCodec::model_count() const {
  std::size_t count = 0;
  for (const Wave& wave : waves_) count += wave.models.size();
  return count;
}

void WaveCodec::save(ByteWriter& out) const {
  out.number(waves_.size());
  for (const Wave& wave : waves_) {
    out.number(wave.shift);
    grove::encode(out, wave.series);
    wave.models.save(out);
  }
}

void WaveCodec::load(ByteReader& in, const Cover& cover, RecordOrder order) {
  waves_.clear();
  for (std::size_t left = in.count(); left > 0; --left) {
    const Round shift = in.number(no_round);
    require_format(shift > (waves_.empty() ? 0 : waves_.back().shift), "stored waves are out of order");
    Wave& wave = waves_.emplace_back(Wave{shift, decoded<SensorSet>(in)});
    wave.cover = narrow_cover(cover, wave.series);
    wave.models = SeriesModels(*wave.cover, order);
    wave.models.load(in);
  }
}

}  // namespace grove
