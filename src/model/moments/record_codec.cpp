#include "model/moments/record_codec.h"

#include <atomic>
#include <utility>

#include "model/moments/record_lanes.h"
#include "model/moments/stripes.h"

// A record is sent as its count, its sum and its spread. With r = sum / count, rounded down, the spread is
// the sum of y(y - 1)/2 over the readings r + y. It gives the sum of squares back exactly, and unlike that it
// stays put when all readings move together. Halving also saves the bit that the sum's parity already tells.
namespace grove {
namespace {

// The sum of squares of `count` readings with this sum and no spread.
template <class Word>
Word least_squares(std::uint32_t count, Word sum) {
  if (count == 0) return 0;
  const Word mean = sum / count;
  const Word rest = sum - mean * count;
  return mean * (sum + rest) + rest;
}

// Each direction has the same members, so that one walk over the records serves both. code() takes the
// value if it is known, and returns it.
struct Encoding {
  static constexpr bool knows_values = true;

  [[gnu::always_inline]] std::int64_t code_error(std::uint64_t error, unsigned parameter) {
    stream.put_rice(zigzag(static_cast<std::int64_t>(error)), parameter);
    return static_cast<std::int64_t>(error);
  }
  [[gnu::always_inline]] Uint128 code_bits(Uint128 value, unsigned bits) {
    stream.put_wide(value, bits);
    return value & ((Uint128{1} << bits) - 1);
  }

  void code_lanes(const std::uint8_t* records, const LaneRun& run) {
    met_impossible |= !lane_coder().encode(records, run, stream);
  }

  CodeWriter stream;
  // No readings have such a record, so only the plain form can carry it.
  bool met_impossible = false;
};

struct Decoding {
  static constexpr bool knows_values = false;

  [[gnu::always_inline]] std::int64_t code_error(std::uint64_t /*error*/, unsigned parameter) {
    return unzigzag(stream.get_rice(parameter));
  }
  [[gnu::always_inline]] Uint128 code_bits(Uint128 /*value*/, unsigned bits) { return stream.get_wide(bits); }

  void code_lanes(std::uint8_t* records, const LaneRun& run) { lane_coder().decode(records, run, stream); }

  CodeReader stream;
};

template <class Direction>
[[gnu::always_inline]] inline std::uint64_t code_number(Direction& direction, Forecast& forecast,
                                                        Forecast::Context context, std::uint64_t value) {
  const std::uint64_t predicted = forecast.predicted();
  const std::int64_t error = direction.code_error(value - predicted, forecast.rice_parameter(context));
  forecast.learn(error, context);
  return predicted + static_cast<std::uint64_t>(error);
}

// How a number differs from its forecast. After a step in the count that is worked out, and not learnt.
struct Expectation {
  Forecast::Context context = Forecast::steady;
  int step_parameter = -1;
};

template <class Direction>
[[gnu::always_inline]] inline std::uint64_t code_number(Direction& direction, Forecast& forecast,
                                                        Expectation expected, std::uint64_t value) {
  if (expected.step_parameter < 0) return code_number(direction, forecast, expected.context, value);
  const std::uint64_t predicted = forecast.predicted();
  value = predicted +
          static_cast<std::uint64_t>(direction.code_error(value - predicted, expected.step_parameter));
  forecast.move_to(value);
  return value;
}

// For the sum and the spread, when `moved` sensors have joined or left. Each is off the mean by about a
// standard deviation, and the spread tells how much that is.
std::pair<Expectation, Expectation> expect_step(const SeriesModel& model, std::uint32_t moved,
                                                RecordShape shape) {
  if (!model.spread.is_mature() || !model.sum.is_mature() || shape.square_bits > Forecast::max_bits)
    return {{Forecast::jolted}, {Forecast::jolted}};
  const int variance_bits =
      static_cast<int>(std::bit_width(model.spread.predicted() / std::max(model.spread_count, 1U)));
  const int moved_bits = static_cast<int>(std::bit_width(moved));
  const auto expectation = [](const Forecast& forecast, int bits) {
    return Expectation{Forecast::jolted,
                       std::clamp<int>(bits, static_cast<int>(forecast.rice_parameter(Forecast::steady)),
                                       max_rice_parameter)};
  };
  return {expectation(model.sum, (variance_bits + moved_bits + 1) / 2),
          expectation(model.spread, variance_bits + moved_bits / 2)};
}

// A field that is too wide for a forecast has its lowest bits sent as they are.
template <class Word, class Direction>
[[gnu::always_inline]] inline Word code_field(Direction& direction, Forecast& forecast, Expectation expected,
                                              Word value, unsigned bits) {
  if (bits <= Forecast::max_bits) [[likely]]
    return code_number(direction, forecast, expected, static_cast<std::uint64_t>(value));
  const unsigned low_bits = bits - Forecast::max_bits;
  const Word high = code_number(direction, forecast, expected, static_cast<std::uint64_t>(value >> low_bits));
  return high << low_bits | static_cast<Word>(direction.code_bits(value, low_bits));
}

[[gnu::always_inline]] inline bool has_count_throughout(const std::uint8_t* place, const RecordShape& shape,
                                                        std::size_t round_count, std::uint32_t count) {
  // A loop that leaves early is not unrolled for vectors, which would cost a short run dearly.
  do {
    if (load_field<std::uint32_t>(place, shape.count_bits) != count) return false;
    place += shape.bytes;
  } while (--round_count > 0);
  return true;
}

struct SeriesRun {
  RecordShape shape;
  std::uint32_t sensors = 0;
  std::uint32_t round_count = 0;
  RecordForm form = RecordForm::full;
  bool follows = false;
};

// The forecasts are already for this count.
template <class Word, class Direction, class Byte>
[[gnu::always_inline]] inline void code_sums(Direction& direction, SeriesModel& model,
                                             std::pair<Expectation, Expectation> expected,
                                             std::uint32_t count, RecordShape shape, Byte* place) {
  BasicRecord<Word> given;
  if constexpr (Direction::knows_values) given = load_record<Word>(place, shape);
  BasicRecord<Word> record{count};
  if (count > 0) {
    record.sum = code_field(direction, model.sum, expected.first, given.sum, shape.sum_bits);
    record.sum_squares = least_squares(count, record.sum);
  }
  if (count > 1) {
    const Word spread = (given.sum_squares - record.sum_squares) / 2;
    record.sum_squares += 2 * code_field(direction, model.spread, expected.second, spread, shape.square_bits);
  }
  if constexpr (Direction::knows_values) {
    direction.met_impossible |= ((record.sum ^ given.sum) | (record.sum_squares ^ given.sum_squares)) != 0;
  } else {
    store_record(place, shape, record);
  }
}

template <class Direction>
[[gnu::always_inline]] inline std::uint64_t code_skipped(Direction& direction, const SeriesRun& run,
                                                         SeriesModel& model, std::uint32_t count) {
  if (run.form != RecordForm::stepped)
    return code_number(direction, model.skipped, Forecast::steady, run.sensors - count);
  if (direction.code_bits(count != model.last_count ? 1 : 0, 1) == 0) return run.sensors - model.last_count;
  return static_cast<std::uint64_t>(direction.code_bits(run.sensors - count, run.shape.count_bits));
}

template <class Word, class Direction, class Byte>
[[gnu::always_inline]] inline void code_series(Direction& direction, const SeriesRun& run, Byte* place,
                                               SeriesModel& model) {
  const RecordShape shape = run.shape;
  Byte* const end = place + std::size_t{run.round_count} * shape.bytes;

  // Dead sensors leave a count as it is, and that costs one bit for all the rounds.
  bool codes_counts = run.form != RecordForm::full;
  if (codes_counts && run.round_count > 1) {
    if constexpr (Direction::knows_values)
      codes_counts = !has_count_throughout(place, shape, run.round_count, model.last_count);
    codes_counts = direction.code_bits(codes_counts ? 1 : 0, 1) != 0;
  }

  std::uint32_t count = run.form == RecordForm::full ? run.sensors : model.last_count;
  bool follows = run.follows;
  do {
    if (codes_counts) {
      if constexpr (Direction::knows_values) count = load_field<std::uint32_t>(place, shape.count_bits);
      const std::uint64_t skipped = code_skipped(direction, run, model, count);
      require_format(Direction::knows_values || skipped <= run.sensors, "a record counts too many readings");
      count = run.sensors - static_cast<std::uint32_t>(skipped);
    }
    const auto context =
        std::exchange(follows, true) && count == model.last_count ? Forecast::steady : Forecast::jolted;
    const std::uint32_t moved = std::max(count, model.last_count) - std::min(count, model.last_count);
    model.expect_count(count);
    if (run.form == RecordForm::stepped && moved > 0) [[unlikely]] {
      code_sums<Word>(direction, model, expect_step(model, moved, shape), count, shape, place);
    } else {
      code_sums<Word>(direction, model, {{context}, {context}}, count, shape, place);
    }
    place += shape.bytes;
  } while (codes_counts && place != end);
  for (; place != end; place += shape.bytes) code_sums<Word>(direction, model, {}, count, shape, place);
}

// What is the same for all stripes of a partial.
struct Job {
  const Partial& partial;
  SeriesModels& models;
  RecordForm form;
  bool follows;

  // Among the partial's records. The index may be that of the end.
  std::size_t start_of(std::size_t series) const {
    const Cover& cover = *partial.cover;
    return series < cover.shapes.size() ? partial.start_of(cover.shapes[series])
                                        : cover.bytes_per_round * partial.round_count();
  }
};

// `records` begins with the stripe's first.
template <class Direction, class Byte>
Direction code_records(Direction start, const Job& job, Stripe stripe, Byte* records) {
  const auto& [partial, models, form, follows] = job;
  const Cover& cover = *partial.cover;
  if (const std::span groups = models.in_lanes(); !groups.empty()) {
    const std::size_t first = stripe.first / ModelGroup::lanes;
    const std::size_t end = (stripe.end + ModelGroup::lanes - 1) / ModelGroup::lanes;
    start.code_lanes(records, {std::span(cover.shapes).subspan(stripe.first, stripe.size()),
                               partial.round_count(), groups.subspan(first, end - first), form, follows});
  }
  // Stores of bytes may alias anything that is not local.
  Direction direction = start;
  const std::size_t skipped_bytes = job.start_of(stripe.first);
  const auto first_from = [&](std::size_t index) {
    return std::ranges::lower_bound(job.models.one_by_one(), index, {}, &SeriesModels::Single::index);
  };
  for (auto& [model, index] : std::span(first_from(stripe.first), first_from(stripe.end))) {
    const SeriesRun run{cover.shapes[index], cover.series[index].count, partial.round_count(), form, follows};
    auto* place = records + (partial.start_of(run.shape) - skipped_bytes);
    // Storing a record overwrites some of the next series, which the lanes may have decoded already.
    auto* const end = place + std::size_t{run.round_count} * run.shape.bytes;
    [[maybe_unused]] const auto next_bytes = load_field<Uint128>(end, 8 * Partial::padding_bytes);
    if (run.shape.fits_a_word()) {
      code_series<std::uint64_t>(direction, run, place, model);
    } else {
      code_series<Uint128>(direction, run, place, model);
    }
    if constexpr (!Direction::knows_values) std::memcpy(end, &next_bytes, sizeof next_bytes);
  }
  return {direction};
}

// The bytes last until the thread codes more. `is_faithful` is cleared if they would not give the records
// back.
ByteView encode_all_stripes(const Job& job, std::atomic<bool>& is_faithful) {
  thread_local Bytes joined;
  return encode_stripes(job.partial, job.models.order(), joined, [&](Stripe stripe) {
    thread_local Bytes buffer;
    const Encoding encoding = code_records(Encoding{CodeWriter(buffer)}, job, stripe,
                                           &job.partial.records[job.start_of(stripe.first)]);
    if (encoding.met_impossible) is_faithful = false;
    return encoding.stream.bytes();
  });
}

// Returns how many bytes it has read. `records` are the whole partial's.
std::size_t decode_stripe(const Job& job, Stripe stripe, ByteView coded, std::uint8_t* records) {
  const auto decode_to = [&](std::uint8_t* place) {
    return code_records(Decoding{CodeReader(coded)}, job, stripe, place).stream.bytes_read();
  };
  if (stripe.size() == job.models.size()) return decode_to(records);
  // Storing the last records overwrites some of the next stripe, which may be another thread's.
  thread_local Bytes own;
  const std::size_t start = job.start_of(stripe.first);
  const std::size_t size = job.start_of(stripe.end) - start;
  if (own.size() < size + Partial::padding_bytes) own.resize(size + Partial::padding_bytes);
  const std::size_t bytes_read = decode_to(own.data());
  std::memcpy(records + start, own.data(), size);
  return bytes_read;
}

bool is_full(const Partial& partial) {
  const std::size_t rounds = partial.round_count();
  const std::uint8_t* place = partial.records.data();
  const CoverSeries* part = partial.cover->series.data();
  for (const RecordShape& shape : partial.cover->shapes) {
    if (!has_count_throughout(place, shape, rounds, part++->count)) return false;
    place += rounds * shape.bytes;
  }
  return true;
}

RecordForm form_of(const Partial& partial) {
  if (is_full(partial)) return RecordForm::full;
  if (has_reading(partial)) return RecordForm::counted;
  bool is_empty = true;
  for_each_record(partial,
                  [&](std::size_t, std::uint32_t, const Record& record) { is_empty &= record == Record{}; });
  return is_empty ? RecordForm::empty : RecordForm::counted;
}

RecordForm form_beside(RecordForm form, bool has_waves) {
  return form == RecordForm::counted && has_waves ? RecordForm::stepped : form;
}

std::size_t plain_bytes(const Partial& partial) {
  return whole_bytes(partial.cover->bits_per_round * partial.round_count());
}

}  // namespace

ByteView encode_wave_records(const Partial& wave, SeriesModels& models, bool follows) {
  std::atomic<bool> is_faithful = true;
  return encode_all_stripes({wave, models, RecordForm::stepped, follows}, is_faithful);
}

CodedRecords encode_records(const Partial& partial, SeriesModels& models, bool follows, bool has_waves) {
  const RecordForm form = form_of(partial);
  if (form == RecordForm::empty) return {form};
  std::atomic<bool> is_faithful = true;
  const ByteView coded =
      encode_all_stripes({partial, models, form_beside(form, has_waves), follows}, is_faithful);
  if (is_faithful && coded.size() <= plain_bytes(partial)) return {form, coded};

  thread_local Bytes buffer;
  CodeWriter out(buffer);
  for_each_record(partial, [&](std::size_t index, std::uint32_t /*offset*/, const Record& record) {
    const RecordShape shape = partial.cover->shapes[index];
    out.put(record.count, shape.count_bits);
    out.put_wide(record.sum, shape.sum_bits);
    out.put_wide(record.sum_squares, shape.square_bits);
  });
  return {RecordForm::plain, out.bytes()};
}

void decode_records(ByteReader& in, RecordForm form, SeriesModels& models, bool follows, Partial& partial,
                    bool has_waves) {
  if (form == RecordForm::empty) {
    partial.records.clear();
    return partial.size_records();
  }
  if (form == RecordForm::plain) {
    CodeReader plain(in.raw(plain_bytes(partial)));
    pack_records(partial, [&](std::size_t index, std::uint32_t /*offset*/) {
      const RecordShape shape = partial.cover->shapes[index];
      const Record record{static_cast<std::uint32_t>(plain.get(shape.count_bits)),
                          plain.get_wide(shape.sum_bits), plain.get_wide(shape.square_bits)};
      require_format(record.count <= partial.cover->series[index].count, "a record counts too many readings");
      return record;
    });
    // The encoder's models have learnt from these records, or they could never pay again.
    encode_records(partial, models, follows, has_waves);
    return;
  }
  partial.size_records();
  const Job job{partial, models, form_beside(form, has_waves), follows};
  decode_stripes(in, partial, models.order(), [&](Stripe stripe, ByteView coded) {
    return decode_stripe(job, stripe, coded, partial.records.data());
  });
}

}  // namespace grove
