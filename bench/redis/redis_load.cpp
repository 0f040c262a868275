// Stores a campus's readings in Redis Streams as fast as it can. run.py starts the server and calls this.
//
// Redis gets every advantage: readings are bit-packed, segments need not keep in step, and nothing is added
// up.

#include <fmt/core.h>
#include <hiredis/hiredis.h>

#include <atomic>
#include <deque>
#include <random>
#include <thread>

#include "lab/load/readings.h"
#include "model/moments/bits.h"

namespace grove {
namespace {

constexpr unsigned connection_count = 8;

struct Settings {
  std::string host;
  int port = 0;
  Round rounds_per_entry = 0;
  std::size_t entries_in_flight = 0;
  load::LoadOptions load;
};

class Connection {
 public:
  explicit Connection(const Settings& settings)
      : context_(redisConnect(settings.host.c_str(), settings.port), redisFree) {
    if (context_->err != 0) throw UserError(context_->errstr);
  }

  void add_entry(SegmentId segment, const Bytes& entry) {
    redisAppendCommand(context_.get(), "XADD s%u * r %b", segment, entry.data(), entry.size());
  }
  void await_reply() {
    void* raw = nullptr;
    if (redisGetReply(context_.get(), &raw) != REDIS_OK) throw UserError(context_->errstr);
    const std::unique_ptr<redisReply, void (*)(void*)> reply(static_cast<redisReply*>(raw), freeReplyObject);
    if (reply->type == REDIS_REPLY_ERROR) throw UserError(reply->str);
  }

 private:
  std::unique_ptr<redisContext, void (*)(redisContext*)> context_;
};

Bytes pack(load::Readings& readings, const load::Lane& lane, RoundRange rounds) {
  std::size_t row_bits = 0;
  for (const load::LoadSensor& sensor : lane.sensors) row_bits += bits_to_hold(sensor.steps);
  Bytes entry(whole_bytes(row_bits * rounds.size()));
  BitWriter out(entry.data());
  for (Round round = rounds.first; round < rounds.end; ++round) {
    readings.make(round);
    const std::span values = readings.values();
    for (std::size_t index = 0; index < values.size(); ++index) {
      out.put(values[index], bits_to_hold(lane.sensors[index].steps));
    }
  }
  out.finish();
  return entry;
}

[[noreturn]] void fail(const std::exception& error) {
  std::fprintf(stderr, "redis_load: %s\n", error.what());
  std::_Exit(1);
}

void feed(const Settings& settings, const std::vector<load::Lane>& lanes,
          std::atomic<std::uint64_t>& stored_readings) try {
  Connection connection(settings);
  std::vector<load::Readings> readings;
  readings.reserve(lanes.size());
  for (const load::Lane& lane : lanes) readings.emplace_back(lane.sensors, settings.load, 0);
  std::deque<std::uint64_t> in_flight;  // The readings of each entry.
  for (std::size_t turn = 0; !lanes.empty(); ++turn) {
    const load::Lane& lane = lanes[turn % lanes.size()];
    const Round first = turn / lanes.size() * settings.rounds_per_entry;
    connection.add_entry(
        lane.segment, pack(readings[turn % lanes.size()], lane, {first, first + settings.rounds_per_entry}));
    in_flight.push_back(lane.sensors.size() * settings.rounds_per_entry);
    if (in_flight.size() < settings.entries_in_flight) continue;
    // Half at a time, so that the link stays busy and writes are large.
    for (; in_flight.size() > settings.entries_in_flight / 2; in_flight.pop_front()) {
      connection.await_reply();
      stored_readings += in_flight.front();
    }
  }
} catch (const std::exception& error) {
  fail(error);
}

void run(const std::vector<std::string>& words) {
  if (words.size() != 7) {
    throw UserError(
        "usage: redis_load CAMPUS HOST PORT ROUNDS_PER_ENTRY ENTRIES_IN_FLIGHT WARM_UP_S SECONDS");
  }
  const std::string text = read_campus_text(words[0]);
  const Campus campus = parse_campus(text);
  const check::Census census = check::take_census(text);
  const Settings settings{words[1],
                          std::stoi(words[2]),
                          std::stoul(words[3]),
                          std::stoul(words[4]),
                          {.seed = std::random_device()()}};
  const std::chrono::duration<double> warm_up(std::stod(words[5]));
  const std::chrono::duration<double> measured(std::stod(words[6]));

  std::vector<std::vector<load::Lane>> shares(connection_count);
  for (SegmentId segment = 0; segment < campus.segments.size(); ++segment) {
    std::ranges::move(load::lanes_of(campus, census, segment, settings.load),
                      std::back_inserter(shares[segment % connection_count]));
  }
  std::atomic<std::uint64_t> stored_readings = 0;
  for (const auto& lanes : shares) std::thread([&] { feed(settings, lanes, stored_readings); }).detach();
  std::this_thread::sleep_for(warm_up);
  const std::uint64_t before = stored_readings;
  std::this_thread::sleep_for(measured);
  const double readings_per_s = static_cast<double>(stored_readings - before) / measured.count();
  fmt::print("{{\"rounds_per_s\": {:.2f}, \"readings_per_s\": {:.0f}, \"rounds_per_entry\": {}}}\n",
             readings_per_s / campus.sensors.size(), readings_per_s, settings.rounds_per_entry);
  // What is in flight could take minutes to cross a thin link.
  std::_Exit(std::fflush(stdout));
}

}  // namespace
}  // namespace grove

int main(int argc, char** argv) {
  try {
    grove::run({argv + 1, argv + argc});
  } catch (const std::exception& error) {
    grove::fail(error);
  }
}
