// Forecast's rules, for a vector of PackedForecasts.
// Highway includes this file once for each instruction set, hence the unusual guard.
#if defined(GROVE_LANE_FORECASTS_INL) == defined(HWY_TARGET_TOGGLE)
#ifdef GROVE_LANE_FORECASTS_INL
#undef GROVE_LANE_FORECASTS_INL
#else
#define GROVE_LANE_FORECASTS_INL
#endif

#include "model/moments/lane_codes-inl.h"
#include "model/moments/series_models.h"

HWY_BEFORE_NAMESPACE();
namespace grove::HWY_NAMESPACE::lane {

// How a lane's next number is coded. It is 0 if there is none, and else `present` plus some of the others.
struct Mode {
  static constexpr std::uint64_t present = 1;
  // The count has moved in a step. The Rice parameter is then in the mode, and the number replaces the level.
  static constexpr std::uint64_t stepped = 2;
  static constexpr std::uint64_t jolted = 1 << PackedForecast::jolted_at;
  static constexpr int parameter_at = 16;
};

class Forecasts {
 public:
  HWY_INLINE Forecasts(ModelGroup::Forecasts& group, std::size_t first_lane)
      : level_(group.level[first_lane]),
        steady_(group.steady[first_lane]),
        jolted_(group.jolted[first_lane]) {}

  HWY_INLINE Vector predicted() const {
    // Only the newest sets shift a signed number, so it is made positive meanwhile.
    constexpr std::uint64_t lift = std::uint64_t{1} << 63;
    return hn::ShiftRight<Forecast::fraction_bits>(load(level_) + all(lift + Forecast::unit / 2)) -
           all(lift >> Forecast::fraction_bits);
  }
  HWY_INLINE Mask is_mature() const { return (load(steady_) & all(youth_mask)) == all(0); }
  HWY_INLINE Vector steady_parameter() const { return parameter_of(load(steady_)); }

  // Mostly every lane that is in use has a number, is mature, and is steady now as it was for the last
  // number. The functions for that case do half the work. `is_used` is 1 or 0.
  HWY_INLINE bool is_calm(Vector mode, Vector is_used) const {
    return hn::AllTrue(u64, (mode | (load(steady_) & all(youth_mask | Mode::jolted))) == is_used);
  }

  // It is 0 for a number that is absent.
  template <bool IsCalm>
  HWY_INLINE Vector rice_parameter(Vector mode) const {
    if constexpr (IsCalm) return steady_parameter();
    const Vector learnt = parameter_of(hn::IfThenElse(has(mode, Mode::jolted), load(jolted_), load(steady_)));
    return hn::IfThenElse((mode & all(Mode::present | Mode::stepped)) == all(Mode::present), learnt,
                          hn::ShiftRight<Mode::parameter_at>(mode));
  }

  // `code` is the zigzag of `error`, and is below 2^63. Both are 0 for a number that is absent.
  template <bool IsCalm>
  HWY_INLINE void learn(Vector mode, Vector error, Vector code) {
    const Vector steady = load(steady_);
    const Vector sign = sign_of(error);
    const Vector last_sign = (hn::ShiftRight<Packed::sign_at>(steady) & all(3)) - all(1);
    static_assert(Forecast::gain_step == 2);
    const Vector gain_step = hn::ShiftLeft<1>(product_of_signed_halves(sign, last_sign));
    const Vector sign_bits = hn::ShiftLeft<Packed::sign_at>(sign + all(1));
    if constexpr (IsCalm) {
      store(load(level_) + product(error, gain_of(steady)), level_);
      return store(next_scale(steady, code) | sign_bits | next_gain(steady, gain_step), steady_);
    }

    const Vector jolted = load(jolted_);
    const Mask is_jolted = has(mode, Mode::jolted);
    const Mask was_jolted = has(steady, Mode::jolted);
    const Vector in_context = hn::IfThenElse(is_jolted, jolted, steady);
    const Vector scale = next_scale(in_context, code);
    const Vector gain = next_gain(hn::IfThenElse(was_jolted, jolted, steady), gain_step);
    const Mask learns =
        ((mode & all(Mode::present | Mode::stepped)) | (steady & all(youth_mask))) == all(Mode::present);
    const Vector next_steady = hn::IfThenElse(is_jolted, scale_of(steady), scale) | sign_bits |
                               (mode & all(Mode::jolted)) | hn::IfThenElse(was_jolted, gain_of(steady), gain);
    const Vector next_jolted = hn::IfThenElse(is_jolted, scale, scale_of(jolted)) |
                               hn::IfThenElse(was_jolted, gain, gain_of(jolted));
    store(load(level_) + hn::IfThenElseZero(learns, product(error, gain_of(in_context))), level_);
    store(hn::IfThenElse(learns, next_steady, steady), steady_);
    store(hn::IfThenElse(learns, next_jolted, jolted), jolted_);
    if (!any(hn::AndNot(learns, has(mode, Mode::present)))) return;
    begin(hn::AndNot(is_mature(), has(mode, Mode::present)), error, code);
    move_by(has(mode, Mode::stepped), error);
  }

  // The numbers were sums of `from` terms, and will be sums of `to`. Both are below 2^32.
  HWY_INLINE void rescale(Vector from, Vector to) {
    const Vector level = load(level_);
    const Vector each = quotient(least(most(level, all(0)), all(max_exact)), most(from, all(1)));
    store(level + hn::IfThenZeroElse(from == all(0), product(each, to) - product(each, from)), level_);
  }

 private:
  using Packed = PackedForecast;
  static constexpr std::uint64_t youth_mask = 3 << Packed::youth_at;
  static constexpr std::uint64_t below_scale = (1 << Packed::scale_at) - 1;

  static HWY_INLINE Vector gain_of(Vector word) { return word & all(Packed::gain_mask); }
  static HWY_INLINE Vector scale_of(Vector word) { return word & all(~below_scale); }
  static HWY_INLINE Vector parameter_of(Vector word) {
    return highest_bit(hn::ShiftRight<Packed::scale_at + RiceScale::memory>(word));
  }

  static HWY_INLINE Vector next_gain(Vector word, Vector step) {
    return most_of_small(least_of_small(gain_of(word) + step, all(Forecast::max_gain)),
                         all(Forecast::min_gain));
  }
  // As RiceScale::add does it.
  static HWY_INLINE Vector next_scale(Vector word, Vector code) {
    const Vector total = hn::ShiftRight<Packed::scale_at>(word);
    const Vector kept = total - hn::ShiftRight<RiceScale::memory>(total + all(low_mask(RiceScale::memory)));
    return hn::ShiftLeft<Packed::scale_at>(
        least(kept + least(code, total + total + all(16)), all(RiceScale::max_total)));
  }

  // The first two numbers set the level and the scales outright.
  HWY_INLINE void begin(Mask lanes_that_begin, Vector error, Vector code) {
    if (!any(lanes_that_begin)) return;
    const Vector steady = load(steady_);
    const Vector root = all(1) << hn::ShiftRight<1>(bit_width(least(code, all(max_exact))));
    const Vector mean = hn::IfThenElse(has(steady, 2 << Packed::youth_at), root, code);
    const Vector scale = hn::ShiftLeft<Packed::scale_at + RiceScale::memory>(
        least(mean, all(RiceScale::max_total >> RiceScale::memory)));
    const Vector older = (steady & all(below_scale)) - all(1 << Packed::youth_at);
    store(load(level_) + hn::IfThenElseZero(lanes_that_begin, hn::ShiftLeft<Forecast::fraction_bits>(error)),
          level_);
    store(hn::IfThenElse(lanes_that_begin, scale | older, steady), steady_);
    store(hn::IfThenElse(lanes_that_begin, scale | gain_of(load(jolted_)), load(jolted_)), jolted_);
  }

  HWY_INLINE void move_by(Mask lanes_that_move, Vector error) {
    const Vector steady = load(steady_);
    const Vector unsigned_steady =
        (steady & all(~std::uint64_t{3 << Packed::sign_at})) | all(1 << Packed::sign_at);
    store(hn::IfThenElse(lanes_that_move, hn::ShiftLeft<Forecast::fraction_bits>(predicted() + error),
                         load(level_)),
          level_);
    store(hn::IfThenElse(lanes_that_move, unsigned_steady, steady), steady_);
  }

  std::uint64_t& level_;
  std::uint64_t& steady_;
  std::uint64_t& jolted_;
};

// One kind of forecast, for each series of a row.
struct RowForecasts {
  ModelGroup* groups;
  ModelGroup::Forecasts ModelGroup::* kind;
  const Row& is_used;
  std::size_t width;

  HWY_INLINE Forecasts operator[](std::size_t at) const {
    return {groups[at / ModelGroup::lanes].*kind, at % ModelGroup::lanes};
  }
};

// Calls step<whether all is calm>(forecasts, the modes, their position) for each vector of the row. The calm
// loop is kept apart from the other, so that its constants stay in registers.
template <class Step>
HWY_INLINE void for_each_vector(const RowForecasts row, const Row& modes, Step step) {
  std::size_t at = 0;
  for (; at < row.width && row[at].is_calm(load(modes[at]), load(row.is_used[at])); at += lanes)
    step(std::true_type(), row[at], load(modes[at]), at);
  for (; at < row.width; at += lanes) step(std::false_type(), row[at], load(modes[at]), at);
}

// For the encoder: gives the values their parameters and codes, and learns from them. A value whose lane is
// not in use is 0.
HWY_NOINLINE inline void values_to_codes(const RowForecasts& row, const Row& values, Numbers& numbers) {
  for_each_vector(row, numbers.mode,
                  [&](auto is_calm, Forecasts forecasts, Vector mode, std::size_t at) HWY_ATTR {
                    Vector error = load(values[at]) - forecasts.predicted();
                    if constexpr (!is_calm) error = hn::IfThenElseZero(has(mode, Mode::present), error);
                    const Vector parameter = forecasts.rice_parameter<is_calm>(mode);
                    forecasts.learn<is_calm>(mode, error, zigzag(error));
                    store(parameter, numbers.parameter[at]);
                    store(zigzag(error), numbers.code[at]);
                  });
}

// For the decoder, before it reads the codes.
HWY_NOINLINE inline void set_parameters(const RowForecasts& row, Numbers& numbers) {
  for_each_vector(row, numbers.mode,
                  [&](auto is_calm, Forecasts forecasts, Vector mode, std::size_t at)
                      HWY_ATTR { store(forecasts.rice_parameter<is_calm>(mode), numbers.parameter[at]); });
}

// For the decoder, which then learns the same as the encoder. An absent number comes as 0.
HWY_NOINLINE inline void codes_to_values(const RowForecasts& row, const Numbers& numbers, Row& values) {
  for_each_vector(row, numbers.mode,
                  [&](auto is_calm, Forecasts forecasts, Vector mode, std::size_t at) HWY_ATTR {
                    const Vector code = load(numbers.code[at]);
                    Vector value = forecasts.predicted() + unzigzag(code);
                    if constexpr (!is_calm) value = hn::IfThenElseZero(has(mode, Mode::present), value);
                    forecasts.learn<is_calm>(mode, unzigzag(code), code);
                    store(value, values[at]);
                  });
}

}  // namespace grove::HWY_NAMESPACE::lane
HWY_AFTER_NAMESPACE();

#endif
