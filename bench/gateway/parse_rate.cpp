// Times how fast one thread turns lines and payloads into readings, with no network and no spool.
#include <fmt/format.h>

#include <chrono>
#include <random>

#include "gateway/mqtt/mqtt_message.h"
#include "gateway/payloads/line_protocol.h"
#include "model/campus/campus_file.h"

namespace {

using namespace grove;
using namespace grove::gateway;

constexpr int sensors = 24'000;
constexpr int repeats = 40;
constexpr Micros now = 1'700'000'000 * second;

// In `form`, {0} is the sensor, {1} its value and {2} nine digits that differ from line to line. Each sensor
// that is used has `run_lines` in a row.
void time_form(const SensorTable& table, std::string_view form, bool is_line, int run_lines = 1) {
  std::mt19937 random(std::random_device{}());
  std::vector<std::string> texts;
  for (int line = 0; line < sensors; ++line) {
    const GatewaySensor& sensor = table.sensors()[line / run_lines];
    const double value = std::uniform_real_distribution(15.0, 30.0)(random);
    texts.push_back(fmt::format(fmt::runtime(form), sensor.name, fmt::format("{:.2f}", value),
                                fmt::format("{:09}", random() % 1'000'000'000)));
  }
  const std::string body = fmt::format("{}", fmt::join(texts, "\n"));
  KnownLines known(table);
  std::chrono::duration<double> best = std::chrono::hours(1);
  for (int repeat = 0; repeat < repeats; ++repeat) {
    const auto start = std::chrono::steady_clock::now();
    Batch batch(table, now);
    if (is_line) parse_lines(body, 1, {}, batch, &known);
    for (std::size_t at = 0; !is_line && at < texts.size(); ++at) {
      parse_payload("topic", table.sensors()[at].name, texts[at], batch);
    }
    best = std::min<std::chrono::duration<double>>(best, std::chrono::steady_clock::now() - start);
    if (batch.offers.size() != sensors) throw std::runtime_error(batch.first_loss);
  }
  fmt::print("{:6.2f} million/s {:3} in a row  {}\n", sensors / best.count() / 1e6, run_lines, texts.front());
}

}  // namespace

int main() try {
  const Campus campus = parse_campus(fmt::format(R"({{"name": "c", "collector": "c", "relays": ["r"],
    "metrics": [{{"name": "temperature", "unit": "degC", "min": -40, "max": 125, "resolution": 0.01}}],
    "links": [{{"a": "r", "b": "c", "mbps": 1}}],
    "segments": [{{"name": "s", "relays": ["r"], "mbps": 1,
                   "sensors": [{{"name": "b07-f3-t", "metric": "temperature", "count": {}}}]}}]}})",
                                                 sensors));
  const SensorTable table(campus, campus.segments[0].sensors);
  for (const char* form : {"{0} value={1} 1700000000000000000",
                           "air,building=b7,floor=3,host=logger-7,sensor={0} value={1} 1700000000000000000",
                           "air,sensor={0} temperature={1} 1700000000000000000",
                           "air,host=hall,sensor={0} value={1} 1700000000{2}",
                           "air,sensor={0},unit=degC value={1},quality=\"Good\" 1700000000000000000",
                           "°F,sensor={0} value={1} 1700000000000000000"}) {
    time_form(table, form, /*is_line=*/true);
  }
  for (const int run_lines : {10, 100}) time_form(table, "{0} value={1} 1700000000{2}", true, run_lines);
  for (const char* form : {"{1}", R"({{"value":{1},"ts":1700000000{2}}})",
                           R"({{"Time":"2023-11-14T22:13:20Z","temperature":{1},"TempUnit":"C"}})"}) {
    time_form(table, form, /*is_line=*/false);
  }
} catch (const std::exception& error) {
  std::fputs(error.what(), stderr);
  return 1;
}
