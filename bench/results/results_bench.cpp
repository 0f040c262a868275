// Times the API over a day of rounds: results_bench CAMPUS [ROUNDS]
//
// A day of 840 series is a log of 18 GB, so the log here keeps one partial and encodes each entry when it is
// read. The ledger, the index on disk, the summaries and the HTTP server are the real ones.
#include <fmt/format.h>

#include <numeric>
#include <random>

#include "io/http/http_client.h"
#include "io/net/event_loop.h"
#include "nodes/api/api_client.h"
#include "nodes/api/api_server.h"
#include "results/logged_campus.h"

namespace grove {
namespace {

constexpr Round rounds_per_entry = 32;

// After the entries that set the campus up, each entry holds the next rounds of the same partial.
class RepeatingLog final : public LogReader, public ApiHost {
 public:
  explicit RepeatingLog(Partial partial)
      : partial_(std::move(partial)),
        entries_per_chapter_(std::clamp<std::size_t>(EntryWriter::max_chapter_bytes / partial_.sums.size(), 1,
                                                     EntryWriter::max_chapter_entries)) {}

  bool opens_chapter(LogIndex index) const { return (index - 1) % entries_per_chapter_ == 0; }
  static RoundRange rounds_at(LogIndex index) {
    return {(index - 1) * rounds_per_entry, index * rounds_per_entry};
  }

  LogIndex first_index() const override { return 1; }
  bool read(LogIndex first, LogIndex end, const Visit& visit) const override {
    EntryWriter writer;
    std::vector<Command> commands = {partial_};
    for (LogIndex index = first - (first - 1) % entries_per_chapter_; index < end; ++index) {
      std::get<Partial>(commands[0]).rounds = rounds_at(index);
      const Bytes entry = writer.write(1, 0, commands);
      if (index >= first) visit(index, entry);
    }
    return true;
  }

  bool read_barrier(Micros) override { return true; }
  void post(std::function<void(Collector&, const ReplicaStatus&)>) override {}

 private:
  Partial partial_;
  std::size_t entries_per_chapter_;
};

template <class Work>
double seconds_of(Work work) {
  const Micros start = EventLoop::now();
  work();
  return static_cast<double>(EventLoop::now() - start) / second;
}

void time_pages(int port, const std::string& query) {
  std::size_t row_count = 0;
  const double seconds = seconds_of([&] {
    for (std::string from = "7"; !from.empty();) {
      HttpCall call({fmt::format("http://127.0.0.1:{}", port),
                     fmt::format("/v1/results?format=jsonl&limit=100000&from={}{}", from, query)});
      if (call.status() != 200) throw UserError(query + call.read_all());
      row_count += std::ranges::count(call.read_all(), '\n');
      from = find_header(call.headers(), "Grove-Next-From").value_or("");
    }
  });
  fmt::print("{:8.3f} s  {:8} rows  {}\n", seconds, row_count, query);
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
      seconds_of([&] { client.follow_final_rounds({0, to}, [](const RoundTable&) { return true; }); });
  fmt::print("{:8.2f} million rows/s as binary\n", static_cast<double>(to * series_count) / seconds / 1e6);
}

void run(const Campus& campus, Round end) {
  const auto folder =
      std::filesystem::temp_directory_path() / fmt::format("grove-results-bench-{}", getpid());
  LoggedCampus setup(campus, folder);
  setup.attach_all();
  std::vector<SegmentId> segments(campus.segments.size());
  std::iota(segments.begin(), segments.end(), 0);
  std::mt19937_64 random(1);
  const auto value_of = [&](SensorId id, Round) { return random() % (campus.metric_of(id).steps + 1); };
  LogEntry entry{.commands = {setup.partial(segments, {0, rounds_per_entry}, value_of)}};
  auto& partial = std::get<Partial>(entry.commands[0]);

  RepeatingLog log(partial);
  ResultStore store(folder / "day", log);
  Ledger ledger = setup.ledger();
  for (LogIndex index = 1; ledger.final_below() < end; ++index) {
    partial.rounds = RepeatingLog::rounds_at(index);
    ledger.offer(partial);
    ledger.finish_entry(false, 0);
    store.on_applied({.index = index, .opens_chapter = log.opens_chapter(index)}, entry, ledger);
  }
  const ApiServer server({}, store, log);
  store.keep_up();
  const double records = static_cast<double>(end * campus.series.size());
  const double cpu_s = static_cast<double>(std::clock()) / CLOCKS_PER_SEC;
  fmt::print("{} rounds of {} series applied and summarized in {:.1f} s of CPU, {:.1f} ns a record\n", end,
             campus.series.size(), cpu_s, 1e9 * cpu_s / records);
  fmt::print("index {:.1f} MB, log {:.0f} MB\n",
             static_cast<double>(file_size(folder / "day/results/index.sqlite")) / 1e6,
             static_cast<double>(partial.sums.size() * end) / rounds_per_entry / 1e6);

  const std::string to = fmt::format("&to={}", end - 7);
  for (const char* query :
       {"&window=all", "&window=all&group_by=", "&window=1h", "&window=10m",
        "&window=1m&group_by=", "&window=10s&group_by=", "&window=61s&group_by=", "&window=1m"}) {
    time_pages(server.port(), query + to);
  }
  time_pages(server.port(), "&to=8");
  time_streams(server.port(), end, campus.series.size());
}

}  // namespace
}  // namespace grove

int main(int argc, char** argv) try {
  if (argc < 2) throw grove::UserError("usage: results_bench CAMPUS [ROUNDS]");
  grove::run(grove::load_campus(argv[1]), argc > 2 ? std::stoull(argv[2]) : 3'456'000);
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
