#include "model/moments/series_models.h"

#include <algorithm>

namespace grove {
namespace {

constexpr std::size_t lanes = ModelGroup::lanes;
constexpr std::array forecast_columns{&ModelGroup::sum, &ModelGroup::spread, &ModelGroup::skipped};

// A lane holds the count and the sum in one word, and the sum of squares in another.
bool fits_a_lane(const CoverSeries& part, RecordShape shape) {
  return part.count > 0 && shape.squares_at <= sizeof(std::uint64_t) && shape.fits_a_word();
}

PackedForecast in_lane(const ModelGroup::Forecasts& forecasts, std::size_t lane) {
  return {forecasts.level[lane], forecasts.steady[lane], forecasts.jolted[lane]};
}

void put_in_lane(ModelGroup::Forecasts& forecasts, std::size_t lane, PackedForecast packed) {
  forecasts.level[lane] = packed.level;
  forecasts.steady[lane] = packed.steady;
  forecasts.jolted[lane] = packed.jolted;
}

void put_in_lane(ModelGroup& group, std::size_t lane, const SeriesModel& model) {
  group.last_count[lane] = model.last_count;
  group.term_counts[lane] = std::uint64_t{model.spread_count} << 32 | model.sum_count;
  put_in_lane(group.sum, lane, PackedForecast::of(model.sum));
  put_in_lane(group.spread, lane, PackedForecast::of(model.spread));
  put_in_lane(group.skipped, lane, PackedForecast::of(model.skipped));
}

}  // namespace

SeriesModel::SeriesModel(const CoverSeries& part, RecordShape shape)
    : sum(std::min<unsigned>(shape.sum_bits, Forecast::max_bits)),
      spread(std::min<unsigned>(shape.square_bits, Forecast::max_bits)),
      last_count(part.count) {}

SeriesModels::SeriesModels(const Cover& cover, RecordOrder order)
    : size_(static_cast<std::uint32_t>(cover.series.size())), order_(order) {
  std::size_t fitting = 0;
  for (std::size_t index = 0; index < size_; ++index)
    fitting += fits_a_lane(cover.series[index], cover.shapes[index]) ? 1 : 0;
  const bool has_lanes = order == RecordOrder::lanes && fitting >= least_in_lanes;
  groups_.resize(has_lanes ? (size_ + lanes - 1) / lanes : 0);
  singles_.reserve(has_lanes ? size_ - fitting : size_);
  for (std::size_t index = 0; index < size_; ++index) {
    const CoverSeries& part = cover.series[index];
    const RecordShape shape = cover.shapes[index];
    if (!has_lanes || !fits_a_lane(part, shape)) {
      singles_.push_back({{part, shape}, index});
      continue;
    }
    ModelGroup& group = groups_[index / lanes];
    group.shape[index % lanes] = std::uint64_t{part.count} << 32 | shape.sum_at << 24 |
                                 shape.square_bits << 16 | shape.sum_bits << 8 | shape.count_bits;
    put_in_lane(group, index % lanes, {part, shape});
  }
}

bool SeriesModels::is_in_lane(std::size_t index) const {
  return !groups_.empty() && groups_[index / lanes].shape[index % lanes] != 0;
}

std::size_t SeriesModels::single_of(std::size_t index) const {
  if (groups_.empty()) return index;
  return std::ranges::lower_bound(singles_, index, {}, &Single::index) - singles_.begin();
}

SeriesModel SeriesModels::get(std::size_t index) const {
  if (!is_in_lane(index)) return singles_[single_of(index)].model;
  const ModelGroup& group = groups_[index / lanes];
  const std::size_t lane = index % lanes;
  SeriesModel model;
  model.last_count = static_cast<std::uint32_t>(group.last_count[lane]);
  model.sum_count = static_cast<std::uint32_t>(group.term_counts[lane]);
  model.spread_count = static_cast<std::uint32_t>(group.term_counts[lane] >> 32);
  in_lane(group.sum, lane).unpack(model.sum);
  in_lane(group.spread, lane).unpack(model.spread);
  in_lane(group.skipped, lane).unpack(model.skipped);
  return model;
}

void SeriesModels::set(std::size_t index, const SeriesModel& model) {
  if (is_in_lane(index)) return put_in_lane(groups_[index / lanes], index % lanes, model);
  singles_[single_of(index)].model = model;
}

void SeriesModels::copy(std::size_t index, const SeriesModels& from, std::size_t from_index) {
  if (!is_in_lane(index) || !from.is_in_lane(from_index)) return set(index, from.get(from_index));
  ModelGroup& group = groups_[index / lanes];
  const ModelGroup& source = from.groups_[from_index / lanes];
  group.last_count[index % lanes] = source.last_count[from_index % lanes];
  group.term_counts[index % lanes] = source.term_counts[from_index % lanes];
  for (const auto forecasts : forecast_columns)
    put_in_lane(group.*forecasts, index % lanes, in_lane(source.*forecasts, from_index % lanes));
}

void SeriesModels::forget_count(std::size_t index) {
  if (is_in_lane(index)) {
    groups_[index / lanes].last_count[index % lanes] = 0;
  } else {
    singles_[single_of(index)].model.last_count = 0;
  }
}

bool SeriesModels::has_learnt_the_same(const SeriesModels& other) const {
  static_assert(std::has_unique_object_representations_v<ModelGroup>);
  if (this == &other) return true;
  return groups_.size() == other.groups_.size() &&
         (groups_.empty() ||
          std::memcmp(groups_.data(), other.groups_.data(), groups_.size() * sizeof(ModelGroup)) == 0) &&
         std::ranges::equal(singles_, other.singles_, {}, &Single::model, &Single::model);
}

void SeriesModels::save(ByteWriter& out) const {
  for (std::size_t index = 0; index < size_; ++index) encode(out, get(index));
}

void SeriesModels::load(ByteReader& in) {
  for (std::size_t index = 0; index < size_; ++index) set(index, decoded<SeriesModel>(in));
}

}  // namespace grove
