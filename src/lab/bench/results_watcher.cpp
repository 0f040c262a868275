#include "lab/bench/results_watcher.h"

#include <fmt/core.h>

#include <future>
#include <nlohmann/json.hpp>
#include <sstream>

#include "io/net/event_loop.h"
#include "lab/bench/interrupt.h"
#include "lab/check/census.h"

namespace grove::bench {
namespace {

using namespace std::chrono_literals;

constexpr auto status_interval = 500ms;
constexpr auto live_patience = 2s;
// The map is large, so it is asked for only as the measured time ends.
constexpr Micros sizes_wanted_for = 2 * second;

auto keys_of(const Campus& campus) {
  auto keys = std::make_shared<std::vector<check::SeriesKey>>();
  for (const Series& series : campus.series)
    keys->push_back(check::series_key(campus.metrics[series.metric].name, series.group));
  return keys;
}

}  // namespace

ResultsWatcher::ResultsWatcher(ApiAddresses addresses, const Campus& campus, const check::RunTerms& terms,
                               Micros start)
    : addresses_(std::move(addresses)),
      terms_(terms),
      start_(start),
      final_below_(terms.first_round),
      read_below_(terms.first_round),
      series_keys_(keys_of(campus)),
      live_(terms, "live results"),
      picker_(campus.series.size(), terms),
      samples_(terms, "provisional results") {
  // Every replica's notices count, so that a paused one hides no round that the others have made final.
  for (std::size_t replica = 0; replica < addresses_.urls.size(); ++replica) {
    threads_.emplace_back([this, replica] { keep_trying(only(replica), &ResultsWatcher::follow_notices); });
  }
  threads_.emplace_back([this] { keep_trying(addresses_, &ResultsWatcher::follow_rounds); });
  threads_.emplace_back([this] {
    for (std::size_t replica = 0; replica < addresses_.urls.size(); ++replica) note_first_counts(replica);
    keep_trying(addresses_, &ResultsWatcher::poll_status);
  });
}

ApiAddresses ResultsWatcher::only(std::size_t replica) const {
  ApiAddresses addresses = addresses_;
  addresses.urls = {addresses_.urls[replica]};
  return addresses;
}

// A collector that is away is no wrong result. Any other failure is one, and is tried again too.
void ResultsWatcher::keep_trying(const ApiAddresses& addresses, void (ResultsWatcher::*step)(ApiClient&)) {
  ApiClient client(addresses, live_patience);
  while (!stopping_) {
    try {
      (this->*step)(client);
    } catch (const ApiUnavailable&) {
      continue;
    } catch (const std::exception& error) {
      std::this_thread::sleep_for(status_interval);
      const std::lock_guard lock(mutex_);
      problems_.add(fmt::format("cannot read results: {}", error.what()));
    }
  }
}

// Notices time finality apart from the results, so that checking them adds nothing to a wait.
void ResultsWatcher::follow_notices(ApiClient& client) {
  client.follow_final_below([&](Round final_below) {
    const std::lock_guard lock(mutex_);
    if (final_below > final_below_) {
      if (notices_.size() < max_notices) notices_.push_back({final_below, EventLoop::now() - start_});
      final_below_ = final_below;
    }
    return !stopping_;
  });
}

Micros ResultsWatcher::time_of_finality(Round round) {
  const std::lock_guard lock(mutex_);
  while (!notices_.empty() && notices_.front().final_below <= round) notices_.pop_front();
  return notices_.empty() ? EventLoop::now() - start_ : notices_.front().at;
}

void ResultsWatcher::follow_rounds(ApiClient& client) {
  client.follow_final_rounds({read_below_, no_round}, [&](const SumsFrame& table) {
    observe(table, live_, true);
    read_below_ = live_.record().end_round;
    return !stopping_;
  });
}

std::shared_ptr<const ResultsWatcher::SeriesKeys> ResultsWatcher::series_keys(std::size_t count) {
  const std::lock_guard lock(keys_mutex_);
  if (series_keys_->size() < count) series_keys_ = keys_of(ApiClient(addresses_).campus());
  return series_keys_;
}

void ResultsWatcher::observe(const SumsFrame& table, check::FinalsObserver& observer, bool live) {
  const std::shared_ptr<const SeriesKeys> keys = series_keys(table.series_count);
  // A large campus has a frame for each round, and clearing a new array would take as long as checking it.
  thread_local std::vector<check::SeriesResult> results;
  if (!table.rounds.empty()) results.resize(table.series_count);
  for (Round round = table.rounds.first; round < table.rounds.end; ++round) {
    const std::span<const store::Sums> row = table.row(round);
    for (std::size_t series = 0; series < row.size(); ++series) {
      results[series] = {keys->at(series), {row[series].count, row[series].sum, row[series].sum_squares}};
    }
    observer.on_final(round, results, live ? std::optional(time_of_finality(round)) : std::nullopt);
  }
  observer.on_final_below(table.rounds.end);
}

void ResultsWatcher::LeadersCount::note(unsigned replica, std::uint64_t count) {
  const bool is_first_status = by_replica.empty();
  const std::uint64_t before = std::exchange(by_replica[replica], count);
  // A restarted replica counts from 0 again.
  if (!is_first_status) total += count >= before ? count - before : count;
}

// A replica that led while the cluster started has counted that start, and may lead again.
void ResultsWatcher::note_first_counts(std::size_t replica) try {
  const nlohmann::json status = ApiClient(only(replica), live_patience).status();
  if (!status.contains("plan")) return;
  epochs_.by_replica[status["replica"]["number"]] = status["plan"]["epochs_started"];
  restarts_.by_replica[status["replica"]["number"]] = status["plan"]["restarts"];
} catch (const std::exception&) {
  return;  // The statuses that follow report what is wrong.
}

// The status dates turns by whole seconds, so those of about a second around the measured time may count.
void ResultsWatcher::note_turns(std::span<const Micros> longest_by_second, Micros time) {
  for (const Micros longest : longest_by_second) {
    if (terms_.measures(time)) longest_turn_ = std::max(longest_turn_, longest);
    time -= second;
  }
}

void ResultsWatcher::poll_status(ApiClient& client) {
  const Micros left = terms_.warm_up + terms_.measured - (EventLoop::now() - start_);
  const nlohmann::json status = client.status(left > 0 && left < sizes_wanted_for);
  if (status.contains("rounds") && status["replica"]["role"] == "leader") {
    if (status.contains("map")) coded_sizes_ = {status["map"]["record_bits"], status["map"]["reading_bits"]};
    note_turns(status["replica"]["longest_turns_us"].get<std::vector<Micros>>(), EventLoop::now() - start_);
    epochs_.note(status["replica"]["number"], status["plan"]["epochs_started"]);
    restarts_.note(status["replica"]["number"], status["plan"]["restarts"]);

    const Round final_below = status["rounds"]["final_below"];
    const bool load_has_ended = EventLoop::now() - start_ > terms_.warm_up + terms_.measured;
    if (load_has_ended && status["sensors"]["expected"] == 0) last_round_end_ = final_below;
    if (final_below >= terms_.first_round)
      sample_provisional(client,
                         picker_.pick({final_below, status["rounds"]["highest"]}, EventLoop::now() - start_));
  }
  std::this_thread::sleep_for(status_interval);
}

void ResultsWatcher::sample_provisional(ApiClient& client, RoundRange rounds) {
  if (rounds.empty()) return;
  std::map<Round, std::vector<check::SeriesResult>> by_round;
  const QueryParameters query = {{"from", std::to_string(rounds.first)},
                                 {"to", std::to_string(rounds.end)},
                                 {"follow", "false"},
                                 {"format", "jsonl"}};
  client.stream_rows(query, [&](std::string_view rows) {
    std::istringstream lines{std::string(rows)};
    for (std::string line; std::getline(lines, line);) {
      if (line.find("\"provisional\"") == std::string::npos) continue;
      const auto row = nlohmann::json::parse(line);
      if (row.at("status") != "provisional") continue;
      by_round[row.at("round")].push_back(
          {check::series_key(row.at("metric"), row.at("group")), {row.at("count")}, row.at("complete")});
    }
    return !stopping_;
  });
  for (const auto& [round, results] : by_round) samples_.on_provisional(round, results);
}

check::FinalsRecord ResultsWatcher::read_back(std::size_t replica, Micros patience) {
  check::FinalsObserver observer = samples_.copy_for(fmt::format("replica {}", replica + 1));
  Micros progress_at = EventLoop::now();
  try {
    ApiClient(only(replica), std::chrono::milliseconds(patience / millisecond))
        .follow_final_rounds({terms_.first_round, read_below_}, [&](const SumsFrame& table) {
          observe(table, observer, false);
          if (!table.rounds.empty()) progress_at = EventLoop::now();
          return !interrupted() && EventLoop::now() < progress_at + patience;
        });
  } catch (const std::exception& error) {
    observer.on_problem(error.what());
  }
  return observer.record();
}

std::vector<check::FinalsRecord> ResultsWatcher::finish(Micros patience) {
  stop();
  std::vector<check::FinalsRecord> passes = {live_.record()};
  passes.front().epochs = epochs_.total;
  passes.front().restarts = restarts_.total;
  passes.front().longest_turn = longest_turn_;
  passes.front().coded_sizes = coded_sizes_;
  passes.front().problems += problems_;
  passes.front().problems += samples_.record().problems;
  std::vector<std::future<check::FinalsRecord>> readers;
  readers.reserve(addresses_.urls.size());
  for (std::size_t replica = 0; replica < addresses_.urls.size(); ++replica) {
    readers.push_back(std::async(std::launch::async, &ResultsWatcher::read_back, this, replica, patience));
  }
  for (auto& reader : readers) passes.push_back(reader.get());
  return passes;
}

void ResultsWatcher::stop() {
  stopping_ = true;
  threads_.clear();
}

}  // namespace grove::bench
