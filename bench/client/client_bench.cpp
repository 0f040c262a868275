// Times one thread of the C++ client, replaying every sensor of a running deployment that has no readings.
// Usage: client_bench DIR [SECONDS]
#include <fmt/format.h>
#include <grove/client.h>

#include <cstdlib>
#include <ctime>
#include <random>

namespace {

using Clock = std::chrono::steady_clock;

// So many that they do not stay in the processor's nearer caches.
constexpr std::size_t distinct_rows = 64;

// Uniform from each sensor's minimum to 100, as steps.
std::vector<std::vector<std::uint64_t>> make_rows(const grove::Feed& feed) {
  std::mt19937_64 random(std::random_device{}());
  std::vector rows(distinct_rows, std::vector<std::uint64_t>(feed.size()));
  for (std::size_t sensor = 0; sensor < feed.size(); ++sensor) {
    const grove::Reading highest = feed.parse(sensor, "100");
    if (highest.refusal) throw std::runtime_error("every metric's range must hold 100");
    for (auto& row : rows) row[sensor] = random() % (highest.steps + 1);
  }
  return rows;
}

class Replay {
 public:
  Replay(grove::Client& client, grove::Feed& feed, const std::uint64_t& saved, std::chrono::seconds length)
      : client_(client), feed_(feed), saved_(saved), length_(length) {}

  void time(const char* name, const std::function<void(grove::Round)>& give) {
    const std::uint64_t saved_before = saved_;
    const grove::Round first = round_;
    const std::clock_t processor_start = std::clock();
    const Clock::time_point start = Clock::now();
    for (; Clock::now() - start < length_; ++round_) {
      client_.run_until([&] { return feed_.has_credit(round_); });
      give(round_);
    }
    client_.run_until([&] { return feed_.settled(); });
    const std::uint64_t readings = saved_ - saved_before;
    if (readings != (round_ - first) * feed_.size()) throw std::runtime_error("some readings were refused");
    const double processor_s = static_cast<double>(std::clock() - processor_start) / CLOCKS_PER_SEC;
    const double millions = static_cast<double>(readings) / 1e6;
    fmt::print("{:32} {:7.1f} million readings/s, {:7.1f} million for each second of processor time\n", name,
               millions / std::chrono::duration<double>(Clock::now() - start).count(),
               millions / processor_s);
  }

 private:
  grove::Client& client_;
  grove::Feed& feed_;
  const std::uint64_t& saved_;
  std::chrono::seconds length_;
  grove::Round round_ = 0;
};

void run(const char* directory, std::chrono::seconds length) {
  grove::Client client(directory);
  std::vector<std::string> names;
  for (const std::string& segment : client.segments()) {
    for (const std::string& name : client.sensors(segment)) names.push_back(name);
  }
  std::uint64_t saved = 0;
  const auto count = [&](grove::Round, std::size_t, grove::Verdict verdict) {
    saved += verdict == grove::Verdict::saved ? 1 : 0;
  };
  grove::Feed feed(client, names, {.on_verdict = count});
  client.run_until([&] { return feed.attached(); });
  const auto rows = make_rows(feed);
  const auto submit = [&](grove::Round round) { feed.submit(round, rows[round % rows.size()]); };

  Replay replay(client, feed, saved, length);
  replay.time("submit, a verdict for each", submit);
  feed.on_verdicts([&](grove::Round, std::span<const std::size_t> sensors, grove::Verdict verdict) {
    saved += verdict == grove::Verdict::saved ? sensors.size() : 0;
  });
  replay.time("submit, verdicts by the round", submit);
  replay.time("add doubles", [&](grove::Round round) {
    const std::vector<std::uint64_t>& row = rows[round % rows.size()];
    for (std::size_t sensor = 0; sensor < row.size(); ++sensor)
      feed.add(round, sensor, static_cast<double>(row[sensor] % 10'000) * 0.01);
    feed.flush();
  });
  feed.say_goodbye();
  client.run_until([&] { return feed.stopped(); });
}

}  // namespace

int main(int count, char** arguments) try {
  if (count < 2) throw std::runtime_error("usage: client_bench DIR [SECONDS]");
  run(arguments[1], std::chrono::seconds(count > 2 ? std::stoi(arguments[2]) : 10));
  return 0;
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
