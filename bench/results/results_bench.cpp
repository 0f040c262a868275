// Times the API over a day of rounds: results_bench CAMPUS [ROUNDS [AWAY]]
//
// The segments whose names start with AWAY are away for all of those rounds, and then catch up.
//
// The entries repeat a partial or two. The ledger, the blocks on disk and the HTTP server are the real ones.
#include <fmt/format.h>

#include <fstream>
#include <random>

#include "io/http/http_client.h"
#include "io/net/event_loop.h"
#include "nodes/api/api_client.h"
#include "nodes/api/api_server.h"
#include "results/logged_campus.h"

namespace grove {
namespace {

using namespace std::string_literals;

constexpr Round rounds_per_entry = 32;
// Queries that decode every record are timed over so many rounds.
constexpr Round scanned_rounds = 265'000;

// Each of these entries holds the next rounds of the same partial, from round 0 on.
struct Run {
  Partial partial;
  LogIndex first = 0;
  LogIndex end = 0;

  RoundRange rounds_at(LogIndex index) const {
    return {(index - first) * rounds_per_entry, (index - first + 1) * rounds_per_entry};
  }
};

struct LoneHost final : ApiHost {
  bool read_barrier(Micros) override { return true; }
  void post(std::function<void(Collector&, const ReplicaStatus&)>) override {}
};

template <class Work>
double seconds_of(Work work) {
  const Micros start = EventLoop::now();
  work();
  return static_cast<double>(EventLoop::now() - start) / second;
}

void time_pages(int port, const std::string& query) {
  std::size_t row_count = 0;
  const std::clock_t start = std::clock();
  const double seconds = seconds_of([&] {
    for (std::string from = "7"; !from.empty();) {
      HttpCall call({fmt::format("http://127.0.0.1:{}", port),
                     fmt::format("/v1/results?format=jsonl&limit=100000&from={}{}", from, query)});
      if (call.status() != 200) throw UserError(query + call.read_all());
      for (std::string_view piece; !(piece = call.read_some()).empty();)
        row_count += std::ranges::count(piece, '\n');
      from = find_header(call.headers(), "Grove-Next-From").value_or("");
    }
  });
  fmt::print("{:8.3f} s  {:6.2f} s of CPU  {:8} rows  {}\n", seconds,
             static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC, row_count, query);
}

void time_streams(int port, Round end, std::size_t series_count) {
  ApiClient client({{fmt::format("http://127.0.0.1:{}", port)}});
  for (const char* format : {"jsonl", "csv"}) {
    const Round to = std::min<Round>(end, 4'000'000 / series_count);
    const double seconds = seconds_of([&] {
      client.stream_rows({{"format", format}, {"to", std::to_string(to)}},
                         [](std::string_view) { return true; });
    });
    fmt::print("{:8.2f} million rows/s as {}\n", static_cast<double>(to * series_count) / seconds / 1e6,
               format);
  }
  fmt::print("{:8.3f} s for every minute of every series, as a stream\n", seconds_of([&] {
               client.stream_rows({{"format", "jsonl"}, {"window", "1m"}, {"follow", "false"}},
                                  [](std::string_view) { return true; });
             }));
  const Round to = std::min<Round>(end, 40'000'000 / series_count);
  const double seconds =
      seconds_of([&] { client.follow_final_rounds({0, to}, [](const SumsFrame&) { return true; }); });
  fmt::print("{:8.2f} million rows/s as binary\n", static_cast<double>(to * series_count) / seconds / 1e6);
}

void time_recent(int port) {
  for (const char* path :
       {"latest", "results?last=1s", "results?last=1m&window=all", "results?last=1d&window=all",
        "results?last=1h&window=1m&group_by=", "rounds/1000/missing"}) {
    const double seconds = seconds_of([&] {
      HttpCall call({fmt::format("http://127.0.0.1:{}", port), fmt::format("/v1/{}", path)});
      if (const std::string body = call.read_all(); call.status() != 200) throw UserError(path + body);
    });
    fmt::print("{:8.3f} s  {}\n", seconds, path);
  }
}

double resident_mb() {
  std::size_t size_pages = 0;
  std::size_t resident_pages = 0;
  std::ifstream("/proc/self/statm") >> size_pages >> resident_pages;
  return static_cast<double>(resident_pages * getpagesize()) / 1e6;
}

// Prints the processor time and the memory of each quarter, which should be level.
void apply_run(const Run& run, Ledger& ledger, ResultStore& store) {
  constexpr LogIndex parts = 4;
  LogEntry entry{.commands = {run.partial}};
  auto& partial = std::get<Partial>(entry.commands[0]);
  const double records =
      static_cast<double>((run.end - run.first) * rounds_per_entry * partial.cover->series.size());
  fmt::print("{} series, a log of {:.0f} MB, applied and flushed:\n", partial.cover->series.size(),
             static_cast<double>(partial.records.size() * (run.end - run.first)) / 1e6);
  LogIndex index = run.first;
  for (LogIndex part = 1; part <= parts; ++part) {
    const std::clock_t start = std::clock();
    for (; index < run.first + (run.end - run.first) * part / parts; ++index) {
      partial.rounds = run.rounds_at(index);
      ledger.offer(partial);
      ledger.finish_entry(false, 0);
      store.on_applied({.index = index}, entry, ledger);
      if (!store.can_apply()) store.keep_up();
    }
    store.keep_up();
    const double cpu_s = static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC;
    fmt::print("{:8.2f} s of CPU, {:.1f} ns a record, {:.0f} MB resident, final below {}\n", cpu_s,
               1e9 * cpu_s * parts / records, resident_mb(), ledger.final_below());
  }
}

void run(const Campus& campus, Round end, std::string_view away) {
  const auto folder =
      std::filesystem::temp_directory_path() / fmt::format("grove-results-bench-{}", getpid());
  LoggedCampus setup(campus, folder);
  setup.attach_all();
  std::mt19937_64 random(1);
  const auto value_of = [&](SensorId id, Round) { return random() % (campus.metric_of(id).steps + 1); };
  std::vector<Partial> partials;
  for (const bool is_away : {false, true}) {
    std::vector<SegmentId> segments;
    for (SegmentId id = 0; id < campus.segments.size(); ++id) {
      if (is_away == (!away.empty() && campus.segments[id].name.starts_with(away))) segments.push_back(id);
    }
    if (!segments.empty()) partials.push_back(setup.partial(segments, {0, rounds_per_entry}, value_of));
  }

  LoneHost host;
  ResultStore store(folder / "day");
  const ApiServer server({}, store, host);
  Ledger ledger = setup.ledger();
  const std::string to = fmt::format("&to={}", end - 7);
  for (const Partial& partial : partials) {
    const LogIndex first = store.flushed() + 1;
    const Run run{partial, first, first + (end + rounds_per_entry - 1) / rounds_per_entry};
    apply_run(run, ledger, store);
    fmt::print("blocks {:.1f} MB\n", static_cast<double>(measure_disk(folder / "day", {}).used_bytes) / 1e6);
    time_recent(server.port());
    for (const char* query :
         {"&window=all", "&window=all&group_by=", "&window=1h", "&window=10m",
          "&window=1m&group_by=", "&window=10s&group_by=", "&window=61s&group_by=", "&window=1m"}) {
      time_pages(server.port(), query + to);
    }
    time_pages(server.port(), "&to=8");
    std::string one_series = "&metric=" + campus.metrics[campus.series[0].metric].name;
    for (const auto& [name, value] : campus.series[0].group)
      one_series += fmt::format("&tag={}={}", name, value);
    for (const std::string& query : {"&window=7s"s, "&window=7s&group_by="s, one_series})
      time_pages(server.port(), fmt::format("{}&to={}", query, std::min(end, scanned_rounds)));
  }
  time_streams(server.port(), end, campus.series.size());
}

}  // namespace
}  // namespace grove

int main(int argc, char** argv) try {
  if (argc < 2) throw grove::UserError("usage: results_bench CAMPUS [ROUNDS [AWAY]]");
  grove::run(grove::load_campus(argv[1]), argc > 2 ? std::stoull(argv[2]) : 3'456'000,
             argc > 3 ? argv[3] : "");
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
