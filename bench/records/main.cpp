// Bits and processor time for each record, for Grove's coding and for the alternatives.
// Usage: records_bench [FILE...]    Each file has the columns round,sensor,value, in hundredths.
#include <fmt/core.h>

#include <cmath>
#include <ctime>
#include <fstream>
#include <functional>
#include <map>
#include <numbers>
#include <random>

#include "alternatives.h"
#include "model/moments/partial_codec.h"

namespace grove {
namespace {

using alternatives::Numbers;

constexpr std::int64_t steps = 16'500;
constexpr SeriesId series_count = 16;
constexpr Round round_count = 8192;

using Random = std::mt19937_64;
// One sensor's value in each round.
using Load = std::function<Numbers(SeriesId, Random&)>;
using Table = std::vector<std::vector<Record>>;  // By series, then round.

Numbers uniform(SeriesId /*series*/, Random& random) {
  Numbers values(round_count);
  for (std::int64_t& value : values) value = static_cast<std::int64_t>(random() % (steps + 1));
  return values;
}

Numbers room(SeriesId series, Random& random) {
  const auto level = static_cast<std::int64_t>(steps * 36 / 100 + random() % (steps * 4 / 100));
  Numbers values;
  for (Round round = 0; round < round_count; ++round) {
    const double swing =
        0.01 * steps * std::sin(series + 2 * std::numbers::pi * static_cast<double>(round) / 24'000);
    values.push_back(level + std::lround(swing) + static_cast<std::int64_t>(random() % 15) - 7);
  }
  return values;
}

// A series takes every second trace, since files alternate between temperature and humidity.
Load replay(const std::string& path) {
  std::ifstream file(path);
  std::map<std::string, std::size_t> numbers;
  std::vector<Numbers> traces;
  std::string line;
  for (std::getline(file, line); std::getline(file, line);) {
    const std::size_t last_comma = line.rfind(',');
    const std::size_t trace =
        numbers.try_emplace(line.substr(line.find(','), last_comma - line.find(',')), numbers.size())
            .first->second;
    traces.resize(numbers.size());
    traces[trace].push_back(
        std::clamp(std::lround(100 * std::stod(line.substr(last_comma + 1))) + 4000, 0L, steps));
  }
  if (traces.size() < 2) throw UserError(path + " has fewer than two sensors");
  return [traces](SeriesId series, Random& random) {
    const Numbers& trace = traces[random() % (traces.size() / 2) * 2 + series % 2];
    Numbers values;
    for (std::size_t place = random() % (2 * trace.size()); values.size() < round_count;
         place = (place + 1) % (2 * trace.size()))
      values.push_back(trace[std::min(place, 2 * trace.size() - 1 - place)]);
    return values;
  };
}

Table add_up(const Load& load, std::uint32_t sensors, unsigned skipped_percent) {
  Random random(1);
  Table table(series_count, std::vector<Record>(round_count));
  for (std::uint32_t sensor = 0; sensor < series_count * sensors; ++sensor) {
    Record* record = table[sensor / sensors].data();
    for (const Uint128 value : load(sensor / sensors, random)) {
      if (random() % 100 >= skipped_percent)
        *record = {record->count + 1, record->sum + value, record->sum_squares + value * value};
      ++record;
    }
  }
  return table;
}

// The least processor time of several runs, for each record.
double nanoseconds(std::size_t records, const std::function<void()>& run) {
  std::clock_t least = std::numeric_limits<std::clock_t>::max();
  for (int left = 7; left > 0; --left) {
    const std::clock_t start = std::clock();
    run();
    least = std::min(least, std::clock() - start);
  }
  return 1e9 * static_cast<double>(least) / CLOCKS_PER_SEC / static_cast<double>(records);
}

// One tree's partials, if `trees` take turns by blocks of as many rounds as a partial has.
void print_stream(const Table& table, std::uint32_t sensors, Round rounds, Round trees) {
  std::vector<CoverSeries> series;
  series.reserve(series_count);
  for (SeriesId id = 0; id < series_count; ++id) series.push_back({id, sensors, steps});
  const CoverRef cover = make_cover(*SensorSet::from_disjoint({{0, sensors * series_count}}), 0, series);
  std::vector<Partial> partials;
  for (Round first = 0; first < round_count; first += rounds * trees) {
    pack_records(partials.emplace_back(RoundRange{first, first + rounds}, cover),
                 [&](std::size_t index, std::uint32_t offset) { return table[index][first + offset]; });
  }
  const std::size_t records = partials.size() * rounds * series_count;
  Bytes bytes;
  const double to_encode = nanoseconds(records, [&] {
    bytes.clear();
    ByteWriter out(bytes);
    PartialEncoder encoder;
    for (const Partial& partial : partials) encoder.encode(out, partial);
  });
  const double to_decode = nanoseconds(records, [&] {
    PartialDecoder decoder;
    Partial partial;
    for (ByteReader in(bytes); !in.done();) decoder.decode(in, partial);
  });
  fmt::print(" | {:.1f} ({:.0f}, {:.0f})",
             8.0 * static_cast<double>(bytes.size()) / static_cast<double>(records), to_encode, to_decode);
}

using Predictor = Numbers (*)(const Numbers&);
using Coder = std::size_t (*)(const Numbers&, Bytes&);
enum class Squares : std::uint8_t { alone, by_change_of_sum, as_spread };

Numbers errors_of_squares(const std::vector<Record>& records, Squares way, Predictor predict) {
  Numbers numbers;
  std::int64_t explained = 0;
  auto last_sum = static_cast<std::int64_t>(records.front().sum);
  for (const Record& record : records) {
    const auto sum = static_cast<std::int64_t>(record.sum);
    const auto squares = static_cast<std::int64_t>(record.sum_squares);
    const std::int64_t rest = sum % record.count;
    if (way == Squares::by_change_of_sum) explained += 2 * (last_sum / record.count) * (sum - last_sum);
    numbers.push_back(way == Squares::as_spread ? (squares - sum / record.count * (sum + rest) - rest) / 2
                                                : squares - explained);
    last_sum = sum;
  }
  return predict(numbers);
}

void print_alternative(const Table& table, Predictor predict, Squares way, Coder code, bool timed) {
  std::vector<Numbers> lists;
  for (const std::vector<Record>& records : table) {
    Numbers sums;
    sums.reserve(records.size());
    for (const Record& record : records) sums.push_back(static_cast<std::int64_t>(record.sum));
    lists.insert(lists.end(), {predict(sums), errors_of_squares(records, way, predict)});
  }
  Bytes buffer;
  std::size_t bytes = 0;
  const double time = nanoseconds(series_count * round_count, [&] {
    bytes = 0;
    for (const Numbers& errors : lists) bytes += code(errors, buffer);
  });
  fmt::print(" | {:.1f}", 8.0 * static_cast<double>(bytes) / (series_count * round_count));
  if (timed) fmt::print(" ({:.0f})", time);
}

void compare(const std::vector<std::pair<std::string, Load>>& loads) {
  using namespace alternatives;
  fmt::print(
      "Bits a record (ns to write the codes). Each column changes one thing of Grove's.\n"
      "| values | sensors | Grove's | previous | line | fixed average | squares alone | squares by the sum's "
      "change | Exp-Golomb | packed | arithmetic |\n");
  for (const auto& [name, load] : loads) {
    for (const std::uint32_t sensors : {24, 200}) {
      const Table table = add_up(load, sensors, 0);
      fmt::print("| {} | {}", name, sensors);
      for (const Predictor predict : {less_forecast, less_previous, less_line, less_fixed_average})
        print_alternative(table, predict, Squares::as_spread, rice, predict == less_forecast);
      for (const Squares way : {Squares::alone, Squares::by_change_of_sum})
        print_alternative(table, less_forecast, way, rice, false);
      for (const Coder code : {exp_golomb, packed, arithmetic})
        print_alternative(table, less_forecast, Squares::as_spread, code, true);
      fmt::print(" |\n");
    }
  }
  fmt::print(
      "\nThe real stream: bits a record with headers (ns to encode, to decode), by the rounds in a partial.\n"
      "| values | sensors | skipped | 64 | 1 | 64, 4 trees | 8, 4 trees |\n");
  for (const auto& [name, load] : loads) {
    for (const auto& [sensors, skipped] : {std::pair{24U, 0U}, {200, 0}, {24, 1}, {24, 50}, {24, 95}}) {
      const Table table = add_up(load, sensors, skipped);
      fmt::print("| {} | {} | {}%", name, sensors, skipped);
      for (const auto& [rounds, trees] : {std::pair{64, 1}, {1, 1}, {64, 4}, {8, 4}})
        print_stream(table, sensors, rounds, trees);
      fmt::print(" |\n");
    }
  }
}

}  // namespace
}  // namespace grove

int main(int count, char** arguments) try {
  std::vector<std::pair<std::string, grove::Load>> loads{{"uniform", grove::uniform}, {"room", grove::room}};
  for (const std::string path : std::span(arguments + 1, count - 1))
    loads.emplace_back(path.substr(path.rfind('/') + 1), grove::replay(path));
  grove::compare(loads);
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
