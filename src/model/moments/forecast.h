#pragma once

#include <array>

#include "base/codec.h"
#include "model/moments/rice.h"

namespace grove {

// Predicts the next of a sequence of numbers, and the size of its error. The prediction is a moving average
// whose gain rises while errors repeat their sign and falls while they alternate: so it averages noise away,
// and follows a random walk closely. Both ends of a stream must agree to the bit, so it uses only integers,
// and any input is safe, as they wrap.
class Forecast {
 public:
  static constexpr unsigned max_bits = 48;
  static constexpr unsigned fraction_bits = 6;
  static constexpr int unit = 1 << fraction_bits;
  static constexpr int min_gain = unit / 16;
  static constexpr int max_gain = unit * 3 / 2;  // Above 1 it follows a trend.
  static constexpr int gain_step = unit / 32;

  // After a gap in the rounds, or with other sensors, errors are larger. They are learnt apart.
  enum Context : std::uint8_t { steady, jolted, last = jolted };

  // For numbers below 2^bits.
  explicit Forecast(unsigned bits = 1) { scales_.fill(RiceScale(std::uint64_t{1} << bits)); }

  std::uint64_t predicted() const {
    return static_cast<std::uint64_t>(static_cast<std::int64_t>(level_ + unit / 2) >> fraction_bits);
  }
  unsigned rice_parameter(Context context) const { return scales_[context].parameter(); }

  // `error` is the number less predicted().
  [[gnu::always_inline]] void learn(std::int64_t error, Context context) {
    if (age_ != Age::mature) [[unlikely]]
      return begin(error);
    level_ += static_cast<std::uint64_t>(error) * gains_[context];
    const int sign = static_cast<int>(error > 0) - static_cast<int>(error < 0);
    const int gain = gains_[last_context_] + gain_step * sign * (last_sign_ - 1);
    gains_[last_context_] = std::clamp(gain, min_gain, max_gain);
    scales_[context].add(zigzag(error));
    last_sign_ = sign + 1;
    last_context_ = context;
  }

  bool is_mature() const { return age_ == Age::mature; }
  // The numbers are now of other things, and this is the first.
  void move_to(std::uint64_t value) {
    level_ = value << fraction_bits;
    last_sign_ = 1;
  }

  // The numbers were sums of `from` terms, and will be sums of `to`.
  void rescale(std::uint32_t from, std::uint32_t to) {
    if (from != 0 && from != to)
      level_ +=
          static_cast<std::uint64_t>(static_cast<std::int64_t>(level_) / from) * (std::uint64_t{to} - from);
  }

  GROVE_FIELDS(level_, scales_[0], scales_[1], gains_[0], gains_[1], last_sign_, last_context_, age_)
  bool operator==(const Forecast&) const = default;

 private:
  friend struct PackedForecast;

  enum class Age : std::uint8_t { new_born, has_level, mature, last = mature };

  [[gnu::always_inline]] void begin(std::int64_t error) {
    const bool is_first = age_ == Age::new_born;
    level_ += static_cast<std::uint64_t>(error) * unit;
    const std::uint64_t size = zigzag(error);
    scales_.fill(RiceScale(is_first ? std::uint64_t{1} << std::bit_width(size) / 2 : size));
    age_ = is_first ? Age::has_level : Age::mature;
  }

  std::uint64_t level_ = 0;  // In units of 2^-fraction_bits, as are the gains.
  std::array<RiceScale, 2> scales_;
  std::array<std::uint8_t, 2> gains_{unit / 4, unit / 2};
  std::uint8_t last_sign_ = 1;  // Plus 1.
  Context last_context_ = steady;
  Age age_ = Age::new_born;
};

// A Forecast in three words, as vector lanes hold it. Each context has a word with its gain in the lowest
// byte and its scale above 16 bits. The steady one has all that is left between those.
struct PackedForecast {
  static constexpr std::uint64_t gain_mask = 0xff;
  static constexpr int sign_at = 8;  // The last error's sign plus 1, in two bits.
  static constexpr int jolted_at = 10;
  static constexpr int youth_at = 11;  // How many numbers it lacks to be mature, in two bits.
  static constexpr int scale_at = 16;

  static PackedForecast of(const Forecast& forecast) {
    // A damaged checkpoint may hold any gains and sign.
    const auto word = [&](Forecast::Context context) -> std::uint64_t {
      return forecast.scales_[context].total_ << scale_at |
             std::clamp<unsigned>(forecast.gains_[context], Forecast::min_gain, Forecast::max_gain);
    };
    const unsigned youth = mature - static_cast<unsigned>(forecast.age_);
    return {forecast.level_,
            word(Forecast::steady) | std::min<unsigned>(forecast.last_sign_, 2) << sign_at |
                unsigned{forecast.last_context_} << jolted_at | youth << youth_at,
            word(Forecast::jolted)};
  }
  void unpack(Forecast& forecast) const {
    forecast.level_ = level;
    forecast.scales_[Forecast::steady].total_ = steady >> scale_at;
    forecast.scales_[Forecast::jolted].total_ = jolted >> scale_at;
    forecast.gains_ = {static_cast<std::uint8_t>(steady), static_cast<std::uint8_t>(jolted)};
    forecast.last_sign_ = steady >> sign_at & 3;
    forecast.last_context_ = static_cast<Forecast::Context>(steady >> jolted_at & 1);
    forecast.age_ = static_cast<Forecast::Age>(mature - (steady >> youth_at & 3));
  }

  std::uint64_t level = 0;
  std::uint64_t steady = 0;
  std::uint64_t jolted = 0;

 private:
  static constexpr auto mature = static_cast<unsigned>(Forecast::Age::mature);
};

}  // namespace grove
