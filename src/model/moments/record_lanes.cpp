// The coding of record_codec.cpp, with a series in each lane of a vector. A partial is cut into tiles of 64
// series, and a tile goes round by round. Highway includes this file once for each instruction set.
#include "model/moments/record_lanes.h"

#include "base/vector_targets.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "model/moments/record_lanes.cpp"
#include <hwy/foreach_target.h>

#include "model/moments/lane_codes-inl.h"
#include "model/moments/lane_forecasts-inl.h"

HWY_BEFORE_NAMESPACE();
namespace grove::HWY_NAMESPACE::lane {
namespace {

// One round of a tile's records, each as two words that may go on past its fields.
struct RecordRow {
  Row heads;  // They begin with the count and the sum.
  Row squares;
  // Rows that lay a power of two apart would compete for a few places in the processor's cache.
  std::array<std::uint8_t, 64> gap;
};

// The parts of ModelGroup::shape. The masks are 0 in a lane that is not in use.
struct Shapes {
  Vector packed;

  HWY_INLINE Vector sensors() const { return hn::ShiftRight<32>(packed); }
  HWY_INLINE Vector count_bits() const { return packed & all(0xff); }
  HWY_INLINE Vector square_bits() const { return hn::ShiftRight<16>(packed) & all(0xff); }
  HWY_INLINE Vector sum_shift() const { return hn::ShiftRight<24 - 3>(packed) & all(0x38); }
  HWY_INLINE Vector count_mask() const { return ones_below(count_bits()); }
  HWY_INLINE Vector sum_mask() const { return ones_below(hn::ShiftRight<8>(packed) & all(0xff)); }
  HWY_INLINE Vector squares_mask() const {
    return hn::IfThenZeroElse(packed == all(0),
                              all(~std::uint64_t{0}) >> ((all(0) - square_bits()) & all(63)));
  }
};

// The sum of squares of `count` readings with this sum and no spread. A mean of readings is below 2^32 here.
HWY_INLINE Vector least_squares(Vector count, Vector sum) {
  const Vector mean = quotient(sum, most_of_small(count, all(1)));
  const Vector rest = sum - product_of_halves(mean, count);
  return product(sum + rest, mean) + rest;
}

// Codes one tile. `Stream` is CodeWriter or CodeReader, so that one walk serves both directions.
template <class Stream>
class Tile {
 public:
  Tile(Stream& stream, const LaneRun& run, std::size_t first_series, std::size_t width)
      : stream_(stream),
        models_(&run.models[first_series / ModelGroup::lanes]),
        later_groups_(run.models.subspan(
            std::min(run.models.size(), (first_series + max_row_width) / ModelGroup::lanes))),
        width_(width),
        form_(run.form),
        follows_(run.follows) {}

  // Returns whether the records will come back as they are.
  bool code(std::span<RecordRow> rounds) {
    set_up();
    const bool codes_counts = form_ != RecordForm::full && choose_counts_to_code(rounds);
    bool follows = follows_;
    bool is_settled = false;
    for (RecordRow& records : rounds) {
      if (codes_counts) form_ == RecordForm::stepped ? code_steps(records) : code_skipped(records);
      if (codes_counts || !is_settled) is_settled = expect_counts(std::exchange(follows, true));
      encodes ? encode_sums(records) : decode_sums(records);
    }
    return !met_impossible_;
  }

 private:
  static constexpr bool encodes = std::is_same_v<Stream, CodeWriter>;

  HWY_INLINE ModelGroup& group(std::size_t at) const { return models_[at / ModelGroup::lanes]; }
  HWY_INLINE std::uint64_t& of(ModelGroup::Column ModelGroup::* column, std::size_t at) const {
    return (group(at).*column)[at % ModelGroup::lanes];
  }
  HWY_INLINE RowForecasts of(ModelGroup::Forecasts ModelGroup::* kind) const {
    return {models_, kind, is_used_, width_};
  }
  HWY_INLINE Shapes shapes(std::size_t at) const { return {load(of(&ModelGroup::shape, at))}; }
  HWY_INLINE Vector count_in(const RecordRow& records, std::size_t at) const {
    return load(records.heads[at]) & shapes(at).count_mask();
  }

  HWY_INLINE void code_fields(Row& values, const Row& lengths) {
    if constexpr (encodes) {
      put_fields(stream_, values, lengths, width_);
    } else {
      get_fields(stream_, values, lengths, width_);
    }
  }
  // Codes `Count` kinds of number together. The encoder has their values, and the decoder gets them.
  template <std::size_t Count>
  HWY_INLINE void code_numbers(const std::array<RowForecasts, Count>& forecasts, Numbers* numbers,
                               Row* values) {
    if constexpr (encodes) {
      for (std::size_t kind = 0; kind < Count; ++kind)
        values_to_codes(forecasts[kind], values[kind], numbers[kind]);
      put_codes<Count>(stream_, numbers, width_);
    } else {
      for (std::size_t kind = 0; kind < Count; ++kind) set_parameters(forecasts[kind], numbers[kind]);
      get_codes<Count>(stream_, numbers, width_);
      for (std::size_t kind = 0; kind < Count; ++kind)
        codes_to_values(forecasts[kind], numbers[kind], values[kind]);
    }
  }

  // The models of thousands of series are too many for the nearer caches, and the processor cannot guess the
  // order in which a tile reads them.
  HWY_INLINE void fetch_ahead(std::size_t group) const {
    if (group >= later_groups_.size()) return;
    const auto* const bytes = reinterpret_cast<const char*>(&later_groups_[group]);
    for (std::size_t line = 0; line < offsetof(ModelGroup, skipped); line += sizeof(ModelGroup::Column))
      __builtin_prefetch(bytes + line, 1, 2);
  }

  HWY_INLINE void set_up() {
    Vector all_raw_bits = all(0);
    for (std::size_t at = 0; at < width_; at += lanes) {
      if (at % ModelGroup::lanes == 0) fetch_ahead(at / ModelGroup::lanes);
      const Shapes shape = shapes(at);
      const Vector raw_bits =
          most_of_small(shape.square_bits(), all(Forecast::max_bits)) - all(Forecast::max_bits);
      store(form_ == RecordForm::full ? shape.sensors() : load(of(&ModelGroup::last_count, at)), counts_[at]);
      store(least_of_small(shape.sensors(), all(1)), is_used_[at]);
      store(shape.sum_shift(), sum_shifts_[at]);
      store(shape.sum_mask(), sum_masks_[at]);
      store(shape.squares_mask(), squares_masks_[at]);
      store(raw_bits, raw_.lengths[at]);
      all_raw_bits = all_raw_bits | raw_bits;
    }
    has_raw_bits_ = any(all_raw_bits != all(0));
  }

  // Dead sensors leave a count as it is, and that costs one bit for all the rounds. Returns whether any
  // series has its counts coded.
  HWY_NOINLINE bool choose_counts_to_code(std::span<const RecordRow> rounds) {
    Row& is_chosen = skipped_.mode;
    for (std::size_t at = 0; at < width_; at += lanes) {
      Vector changes = all(rounds.size() == 1 ? 1 : 0);
      if constexpr (encodes) {
        for (const RecordRow& records : rounds)
          changes = changes | (count_in(records, at) ^ load(counts_[at]));
      }
      store(hn::IfThenZeroElse(changes == all(0), load(is_used_[at])), is_chosen[at]);
    }
    if (rounds.size() > 1) code_fields(is_chosen, is_used_);
    Vector chosen = all(0);
    for (std::size_t at = 0; at < width_; at += lanes) chosen = chosen | load(is_chosen[at]);
    return any(chosen != all(0));
  }

  HWY_INLINE void set_counts(std::size_t at, Mask coded, Vector skipped) {
    const Vector sensors = shapes(at).sensors();
    require_format(encodes || !any(hn::And(coded, sensors < skipped)), "a record counts too many readings");
    store(hn::IfThenElse(coded, sensors - skipped, load(counts_[at])), counts_[at]);
  }

  // The counts of the form `counted`.
  HWY_NOINLINE void code_skipped(const RecordRow& records) {
    Row skipped;
    for (std::size_t at = 0; encodes && at < width_; at += lanes)
      store(shapes(at).sensors() - count_in(records, at), skipped[at]);
    code_numbers<1>({of(&ModelGroup::skipped)}, &skipped_, &skipped);
    for (std::size_t at = 0; at < width_; at += lanes)
      set_counts(at, has(load(skipped_.mode[at]), Mode::present), load(skipped[at]));
  }

  // The counts of the form `stepped`: a bit for whether each changes, and then those that do.
  HWY_NOINLINE void code_steps(const RecordRow& records) {
    Row changes;
    RowOfFields skipped;
    for (std::size_t at = 0; at < width_; at += lanes)
      store(encodes ? hn::IfThenZeroElse(count_in(records, at) == load(counts_[at]), all(1)) : all(0),
            changes[at]);
    code_fields(changes, skipped_.mode);
    Vector all_changes = all(0);
    for (std::size_t at = 0; at < width_; at += lanes) {
      const Vector bits = hn::IfThenElseZero(has(load(changes[at]), 1), shapes(at).count_bits());
      skipped.set(
          at, {encodes ? (shapes(at).sensors() - count_in(records, at)) & ones_below(bits) : all(0), bits});
      all_changes = all_changes | bits;
    }
    if (!any(all_changes != all(0))) return;
    code_fields(skipped.values, skipped.lengths);
    for (std::size_t at = 0; at < width_; at += lanes)
      set_counts(at, has(load(changes[at]), 1), load(skipped.values[at]));
  }

  // Sets the modes of the sums and the spreads, and scales their forecasts to the counts. Returns whether the
  // same counts would give the same modes once more.
  HWY_NOINLINE bool expect_counts(bool follows) {
    bool is_settled = follows;
    Vector largest_count = all(0);
    for (std::size_t at = 0; at < width_; at += lanes) {
      const Vector count = load(counts_[at]);
      const Vector last_count = load(of(&ModelGroup::last_count, at));
      largest_count = largest_count | count;
      const Mask has_sum = count != all(0);
      const Mask has_spread = less(all(1), count);
      const Mask has_moved = count != last_count;
      const Vector mode =
          follows ? hn::IfThenElse(has_moved, all(Mode::present | Mode::jolted), all(Mode::present))
                  : all(Mode::present | Mode::jolted);
      store(hn::IfThenElseZero(has_sum, mode), sums().mode[at]);
      store(hn::IfThenElseZero(has_spread, mode), spreads().mode[at]);

      const Vector terms = load(of(&ModelGroup::term_counts, at));
      const Vector sum_terms = hn::IfThenElse(has_sum, count, terms & all(0xffffffff));
      const Vector spread_terms = hn::IfThenElse(has_spread, count - all(1), hn::ShiftRight<32>(terms));
      const Vector next_terms = hn::ShiftLeft<32>(spread_terms) | sum_terms;
      if (!any(hn::Or(has_moved, next_terms != terms))) continue;
      is_settled = false;
      store(count, of(&ModelGroup::last_count, at));
      store(next_terms, of(&ModelGroup::term_counts, at));
      of(&ModelGroup::sum)[at].rescale(terms & all(0xffffffff), sum_terms);
      of(&ModelGroup::spread)[at].rescale(hn::ShiftRight<32>(terms), spread_terms);
      if (form_ == RecordForm::stepped)
        expect_step(at, most(count, last_count) - least(count, last_count), spread_terms);
    }
    has_spreads_ = any(less(all(1), largest_count));
    return is_settled;
  }

  // Each of the `moved` sensors that have joined or left is off the mean by about a standard deviation, and
  // the spread tells how much that is.
  HWY_INLINE void expect_step(std::size_t at, Vector moved, Vector spread_terms) {
    const Forecasts sum = of(&ModelGroup::sum)[at];
    const Forecasts spread = of(&ModelGroup::spread)[at];
    const Mask steps = hn::And(hn::And(sum.is_mature(), spread.is_mature()),
                               hn::And(moved != all(0), load(raw_.lengths[at]) == all(0)));
    const Vector predicted = least(most(spread.predicted(), all(0)), all(max_exact));
    const Vector variance_bits = bit_width(quotient(predicted, most(spread_terms, all(1))));
    const Vector moved_bits = bit_width(moved);
    const auto step = [&](Numbers& numbers, const Forecasts& forecasts, Vector bits) HWY_ATTR {
      const Vector mode = load(numbers.mode[at]);
      const Vector parameter =
          least_of_small(most_of_small(bits, forecasts.steady_parameter()), all(max_rice_parameter));
      store(mode | hn::IfThenElseZero(hn::And(steps, has(mode, Mode::present)),
                                      hn::ShiftLeft<Mode::parameter_at>(parameter) | all(Mode::stepped)),
            numbers.mode[at]);
    };
    step(sums(), sum, hn::ShiftRight<1>(variance_bits + moved_bits + all(1)));
    step(spreads(), spread, variance_bits + hn::ShiftRight<1>(moved_bits));
  }

  // A spread that is too wide for a forecast has its lowest bits sent as they are.
  HWY_INLINE void code_raw_bits() {
    Row lengths;
    for (std::size_t at = 0; at < width_; at += lanes)
      store(hn::IfThenElseZero(has(load(spreads().mode[at]), Mode::present), load(raw_.lengths[at])),
            lengths[at]);
    code_fields(raw_.values, lengths);
  }

  // The values are the sums and the spreads.
  HWY_INLINE void code_moments(std::array<Row, 2>& values) {
    if (has_spreads_) {
      code_numbers<2>({of(&ModelGroup::sum), of(&ModelGroup::spread)}, moments_.data(), values.data());
    } else {
      code_numbers<1>({of(&ModelGroup::sum)}, moments_.data(), values.data());
    }
    if (has_raw_bits_) code_raw_bits();
  }

  HWY_NOINLINE void encode_sums(const RecordRow& records) {
    const bool has_raw_bits = has_raw_bits_;
    std::array<Row, 2> values;
    Vector lost_bits = all(0);
    for (std::size_t at = 0, width = width_; at < width; at += lanes) {
      const Vector count = load(counts_[at]);
      const Vector given_sum = load(records.heads[at]) >> load(sum_shifts_[at]) & load(sum_masks_[at]);
      const Vector sum = hn::IfThenZeroElse(count == all(0), given_sum);
      const Vector excess =
          (load(records.squares[at]) & load(squares_masks_[at])) - least_squares(count, sum);
      Vector spread = hn::IfThenElseZero(less(all(1), count), hn::ShiftRight<1>(excess));
      lost_bits = lost_bits | (given_sum ^ sum) | (excess ^ (spread + spread));
      if (has_raw_bits) {
        store(spread & ones_below(load(raw_.lengths[at])), raw_.values[at]);
        spread = spread >> load(raw_.lengths[at]);
      }
      lost_bits = lost_bits | hn::ShiftRight<Forecast::max_bits>(spread);
      store(sum, values[0][at]);
      store(spread & all(low_mask(Forecast::max_bits)), values[1][at]);
    }
    met_impossible_ |= any(lost_bits != all(0));
    code_moments(values);
  }

  HWY_NOINLINE void decode_sums(RecordRow& records) {
    const bool has_raw_bits = has_raw_bits_;
    const bool has_spreads = has_spreads_;
    std::array<Row, 2> values;
    code_moments(values);
    for (std::size_t at = 0, width = width_; at < width; at += lanes) {
      const Vector count = load(counts_[at]);
      const Vector sum = load(values[0][at]) & load(sum_masks_[at]);
      Vector spread = has_spreads ? load(values[1][at]) : all(0);
      if (has_raw_bits) spread = spread << load(raw_.lengths[at]) | load(raw_.values[at]);
      store(count | sum << load(sum_shifts_[at]), records.heads[at]);
      store((least_squares(count, sum) + spread + spread) & load(squares_masks_[at]), records.squares[at]);
    }
  }

  HWY_INLINE Numbers& sums() { return moments_[0]; }
  HWY_INLINE Numbers& spreads() { return moments_[1]; }

  Row is_used_;
  Row counts_;
  Row sum_shifts_;
  Row sum_masks_;
  Row squares_masks_;
  RowOfFields raw_;
  Numbers skipped_;
  std::array<Numbers, 2> moments_;
  Stream& stream_;
  ModelGroup* models_;
  std::span<const ModelGroup> later_groups_;
  std::size_t width_;
  RecordForm form_;
  bool follows_;
  bool has_raw_bits_ = false;
  bool has_spreads_ = false;  // In the present round.
  bool met_impossible_ = false;
};

// Calls visit(the shapes of a tile's series, the index of its first, a row for each round).
template <class Visit>
HWY_INLINE void for_each_tile(const LaneRun& run, Visit visit) {
  thread_local std::vector<RecordRow> rows;
  if (rows.size() < run.round_count) rows.resize(run.round_count);
  const std::span<const RecordShape> shapes = run.shapes;
  for (std::size_t first = 0; first < shapes.size(); first += max_row_width) {
    visit(shapes.subspan(first, std::min(max_row_width, shapes.size() - first)), first,
          std::span(rows).first(run.round_count));
  }
}

// Calls copy(a word of a row, its place among the packed records), in the order of those places. Returns
// where the next tile's records begin.
template <class Byte, class Copy>
HWY_INLINE Byte* transpose(std::span<const RecordShape> shapes, std::span<RecordRow> rounds, Byte* place,
                           Copy copy) {
  const auto copy_record = [&](RecordRow& row, std::size_t at, RecordShape shape) {
    copy(row.heads[at], place);
    copy(row.squares[at], place + shape.squares_at);
    place += shape.bytes;
  };
  if (rounds.size() == 1) {
    for (std::size_t at = 0; at < shapes.size(); ++at) copy_record(rounds.front(), at, shapes[at]);
    return place;
  }
  for (std::size_t at = 0; at < shapes.size(); ++at) {
    const RecordShape shape = shapes[at];
    for (RecordRow& row : rounds) copy_record(row, at, shape);
  }
  return place;
}

bool encode(const std::uint8_t* records, const LaneRun& run, CodeWriter& out) {
  bool is_faithful = true;
  for_each_tile(run, [&](auto shapes, std::size_t first, std::span<RecordRow> rounds) HWY_ATTR {
    records = transpose(shapes, rounds, records, [](std::uint64_t& word, const std::uint8_t* place) {
      std::memcpy(&word, place, sizeof word);
    });
    is_faithful &= Tile(out, run, first, shapes.size()).code(rounds);
  });
  return is_faithful;
}

void decode(std::uint8_t* records, const LaneRun& run, CodeReader& in) {
  for_each_tile(run, [&](auto shapes, std::size_t first, std::span<RecordRow> rounds) HWY_ATTR {
    Tile(in, run, first, shapes.size()).code(rounds);
    in.check();
    records = transpose(shapes, rounds, records, [](std::uint64_t word, std::uint8_t* place) {
      std::memcpy(place, &word, sizeof word);
    });
  });
}

}  // namespace
}  // namespace grove::HWY_NAMESPACE::lane

namespace grove::HWY_NAMESPACE {
static LaneCoder lane_coder_named(const char* instruction_set) {
  return {instruction_set, lane::encode, lane::decode};
}
}  // namespace grove::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace grove {

std::span<const LaneCoder> supported_lane_coders() {
  static const std::vector<LaneCoder> supported = GROVE_FOR_SUPPORTED_TARGETS(lane_coder_named);
  return supported;
}

}  // namespace grove
#endif
