#include "clients/python/background_sender.h"

#include <unistd.h>

#include <algorithm>
#include <map>
#include <utility>

#include "base/assert.h"
#include "base/errors.h"
#include "clients/client/leap.h"
#include "clients/client/lease_end.h"
#include "clients/client/lease_search.h"
#include "model/moments/lease.h"

namespace grove::python {
namespace {

// Roughly what an unanswered round takes, in its receipt and in the feeds.
constexpr std::size_t bytes_per_round = 256;
constexpr std::size_t bytes_per_segment = 64;
constexpr std::size_t bytes_per_sensor = 3;
// Rounds that the thread has yet to take are not packed. Beyond this many cells, their sender lets it catch
// up.
constexpr std::size_t max_queued_cells = std::size_t{1} << 21;

}  // namespace

BackgroundSender::BackgroundSender(const std::filesystem::path& directory,
                                   const std::vector<std::string>& sensors, const SenderOptions& options)
    : process_(getpid()),
      delivers_rest_(options.lease == LeaseKind::binding || options.token_was_granted),
      is_restart_(options.token_was_granted),
      token_(options.token),
      allowed_leap_(always_allowed_leap),
      network_(std::make_shared<Network>(directory)) {
  const std::vector<std::string> segments =
      LeaseSearch(network_->client, options.token, options.token_was_granted, options.lease)
          .settle_segments(sensors, options.patience.count());
  std::map<std::string, std::vector<std::size_t>> by_segment;
  for (std::size_t column = 0; column < sensors.size(); ++column) {
    // A feed names the sensor that is in no segment.
    by_segment[segments[column]].push_back(column);
  }
  for (const auto& [name, columns] : by_segment) {
    std::vector<std::string> names;
    for (const std::size_t column : columns) names.push_back(sensors[column]);
    open_segment(name, names, options);
    names_.insert(names_.end(), names.begin(), names.end());
    columns_.insert(columns_.end(), columns.begin(), columns.end());
  }
  const std::size_t round_bytes =
      bytes_per_round + bytes_per_segment * segments_.size() + bytes_per_sensor * size();
  max_unanswered_rounds_ = std::max<std::size_t>(1, options.max_buffer_bytes / round_bytes);
  thread_ = std::thread([this, &network = *network_] { run(network); });
}

void BackgroundSender::open_segment(const std::string& name, const std::vector<std::string>& sensors,
                                    const SenderOptions& options) {
  Segment& segment = segments_.emplace_back(Segment{name, columns_.size(), sensors.size()});
  // The buffer is bounded here, where a refusal is known at once.
  const FeedOptions feed_options{.token = token_,
                                 .token_was_granted = options.token != 0 && options.token_was_granted,
                                 .max_buffer_bytes = SIZE_MAX};
  Feed& feed = network_->feeds.emplace_back(network_->client, sensors, feed_options, options.lease);
  if (options.is_replay) feed.set_replay();
  feed.on_verdicts([this, &segment](Round round, std::span<const std::size_t> answered, Verdict verdict) {
    hear(segment, round, answered, verdict);
  });
  token_ = feed.token();
}

bool BackgroundSender::is_inherited() const { return getpid() != process_; }

void BackgroundSender::require_own() const {
  if (is_inherited()) throw UserError("make a new sender after a fork");
}

void BackgroundSender::require_running() const {
  if (end_) throw UserError(*end_);
}

std::shared_ptr<const BackgroundSender::Network> BackgroundSender::network() const {
  require_own();
  const Lock lock(mutex_);
  require_running();
  return network_;
}

// Has the thread answer question(network), after all that was sent before.
template <class Ask>
auto BackgroundSender::ask(Ask question) {
  using Answer = decltype(question(*network_));
  auto answer = std::make_shared<std::optional<Answer>>();
  Lock lock(mutex_);
  require_running();
  network_->client.post([this, answer, question, &network = *network_] {
    Answer given = question(network);
    const Lock answering(mutex_);
    *answer = std::move(given);
    changed_.notify_all();
  });
  changed_.wait(lock, [&] { return *answer || end_; });
  if (!*answer) require_running();
  return std::move(**answer);
}

bool BackgroundSender::is_beyond_horizon(Round round, Round allowed_leap) {
  {
    const Lock lock(mutex_);
    if (round <= next_round_ + allowed_leap) return false;
  }
  return ask([round](Network& network) {
    return std::ranges::any_of(network.feeds,
                               [&](const Feed& feed) { return feed.is_beyond_horizon(round); });
  });
}

bool BackgroundSender::has_room(const Receipt& receipt) const {
  const Lock lock(mutex_);
  for (std::size_t segment = 0; segment < segments_.size(); ++segment) {
    if (receipt.readings[segment] > 0 && is_full(segments_[segment])) return false;
  }
  return true;
}

void BackgroundSender::refuse_segment(Receipt& receipt, std::size_t segment, Verdict verdict) const {
  const auto cells = std::span(receipt.cells).subspan(segments_[segment].first_cell, segments_[segment].size);
  std::ranges::replace(cells, Receipt::awaited, static_cast<std::uint8_t>(verdict));
  receipt.readings[segment] = 0;
}

void BackgroundSender::note_refusals(std::vector<Refusal> refusals) const {
  if (refusals.empty()) return;
  const Lock lock(mutex_);
  if (end_) return;
  network_->client.post([this, refusals = std::move(refusals), &client = network_->client] {
    for (const auto& [cell, verdict, count] : refusals) client.note_refusals(names_[cell], verdict, count);
  });
}

void BackgroundSender::refuse(Receipt& receipt, Verdict verdict) const {
  std::vector<Refusal> refusals;
  for (std::size_t segment = 0; segment < segments_.size(); ++segment) {
    if (receipt.readings[segment] == 0) continue;
    std::size_t cell = segments_[segment].first_cell;
    while (receipt.cells[cell] != Receipt::awaited) ++cell;
    refusals.push_back({cell, verdict, receipt.readings[segment]});
    refuse_segment(receipt, segment, verdict);
  }
  note_refusals(std::move(refusals));
  receipt.steps = std::vector<std::uint64_t>();
}

std::vector<std::optional<Verdict>> BackgroundSender::overflows_of(Round round, const Receipt& receipt) {
  if (!is_restart_ || has_room(receipt))
    return std::vector<std::optional<Verdict>>(segments_.size(), Verdict::overloaded);
  return ask([round](Network& network) {
    std::vector<std::optional<Verdict>> verdicts;
    verdicts.reserve(network.feeds.size());
    for (const Feed& feed : network.feeds)
      verdicts.push_back(feed.is_repeat(round) ? std::nullopt : std::optional(feed.overflow_verdict()));
    return verdicts;
  });
}

void BackgroundSender::send(Round round, const std::shared_ptr<Receipt>& receipt) {
  if (is_beyond_horizon(round, allowed_leap_)) return refuse(*receipt, Verdict::beyond_horizon);
  const std::vector<std::optional<Verdict>> overflows = overflows_of(round, *receipt);
  Lock lock(mutex_);
  changed_.wait(lock, [&] { return queued_cells_ < max_queued_cells || end_; });
  require_running();
  if (round < next_round_) {
    lock.unlock();
    return refuse(*receipt, Verdict::late);
  }
  next_round_ = round + 1;
  receipt->round = round;
  std::size_t awaited = 0;
  std::vector<std::size_t> declined;
  for (std::size_t index = 0; index < segments_.size(); ++index) {
    if (receipt->readings[index] == 0) continue;
    segments_[index].is_shedding = is_full(segments_[index]);
    if (segments_[index].is_shedding && overflows[index]) {
      refuse_segment(*receipt, index, *overflows[index]);
      declined.push_back(index);
      continue;
    }
    segments_[index].unanswered.push_back({round, receipt->readings[index], receipt});
    awaited += receipt->readings[index];
  }
  receipt->awaited_count = awaited;
  if (awaited > 0) ++standing_.unanswered_receipts;
  queued_cells_ += size();
  network_->client.post(
      [this, receipt, declined, &network = *network_] { submit(network, *receipt, declined); });
  lock.unlock();
  // The feed records a refusal for a restart, and that must come before anybody hears of it.
  if (!declined.empty()) ask([](Network&) { return true; });
}

void BackgroundSender::submit(Network& network, Receipt& receipt, const std::vector<std::size_t>& declined) {
  const std::vector<std::uint64_t> steps = std::move(receipt.steps);
  const std::vector<std::uint32_t> readings = std::move(receipt.readings);
  std::vector<Feed*> declining;
  for (std::size_t index = 0; index < segments_.size(); ++index) {
    Feed& feed = network.feeds[index];
    if (std::ranges::binary_search(declined, index)) {
      declining.push_back(&feed);
    } else if (readings[index] == 0) {
      if (receipt.has_error_code) feed.note_error_code(receipt.round);
      feed.pass_to(receipt.round + 1);
    } else {
      feed.submit(receipt.round,
                  std::span(steps).subspan(segments_[index].first_cell, segments_[index].size));
    }
  }
  Feed::decline(declining, receipt.round);
  const Lock lock(mutex_);
  if (std::exchange(queued_cells_, queued_cells_ - size()) >= max_queued_cells) changed_.notify_all();
}

void BackgroundSender::hear(Segment& segment, Round round, std::span<const std::size_t> sensors,
                            Verdict verdict) {
  const Lock lock(mutex_);
  std::deque<Part>& parts = segment.unanswered;
  const auto part =
      parts.front().round == round ? parts.begin() : std::ranges::lower_bound(parts, round, {}, &Part::round);
  GROVE_ASSERT(part != parts.end() && part->round == round && part->awaited >= sensors.size());
  Receipt& receipt = *part->receipt;
  std::uint8_t* const cells = receipt.cells.data() + segment.first_cell;
  for (const std::size_t sensor : sensors) cells[sensor] = static_cast<std::uint8_t>(verdict);
  if (verdict == Verdict::saved) receipt.saved_count += sensors.size();
  if (receipt.saved_count == size()) receipt.cells = std::vector<std::uint8_t>();
  receipt.awaited_count -= sensors.size();
  part->awaited -= sensors.size();
  if (receipt.awaited_count == 0) {
    --standing_.unanswered_receipts;
    ++standing_.changes;
  }
  if (part->awaited > 0) return;
  if (is_full(segment)) ++standing_.changes;
  parts.erase(part);
}

std::vector<std::pair<std::size_t, Verdict>> BackgroundSender::verdicts(const Receipt& receipt,
                                                                        bool with_saved) const {
  const Lock lock(mutex_);
  std::vector<std::pair<std::size_t, Verdict>> known;
  if (receipt.cells.empty() && !with_saved) return known;
  for (std::size_t cell = 0; cell < size(); ++cell) {
    if (!receipt.cells.empty() && receipt.cells[cell] >= Receipt::awaited) continue;
    const Verdict verdict =
        receipt.cells.empty() ? Verdict::saved : static_cast<Verdict>(receipt.cells[cell]);
    if (with_saved || verdict != Verdict::saved) known.emplace_back(columns_[cell], verdict);
  }
  return known;
}

bool BackgroundSender::skip_to(Round round) {
  require_own();
  if (is_beyond_horizon(round, horizon_rounds)) return false;
  const Lock lock(mutex_);
  require_running();
  next_round_ = std::max(next_round_, round);
  network_->client.post([round, &network = *network_] {
    for (Feed& feed : network.feeds) feed.skip_to(round);
  });
  return true;
}

void BackgroundSender::set_live() {
  require_own();
  const auto live_leap = std::chrono::microseconds(max_time_ahead) / (start_of(1) - start_of(0));
  allowed_leap_ = std::min<Round>(always_allowed_leap, live_leap + 1);
  const Lock lock(mutex_);
  require_running();
  network_->client.post([&network = *network_] {
    // Unlike set_live(), this tells the collector too.
    for (const Feed& feed : network.feeds) feed.round_at(std::chrono::system_clock::now());
  });
}

void BackgroundSender::say_goodbye() {
  require_own();
  const Lock lock(mutex_);
  if (end_) return;
  network_->client.post([&network = *network_] {
    for (Feed& feed : network.feeds) feed.say_goodbye();
  });
}

void BackgroundSender::run(Network& network) {
  std::uint64_t announced = 0;
  for (;;) {
    std::optional<std::string> failure;
    try {
      network.client.poll(std::chrono::microseconds::max());
    } catch (const std::exception& error) {
      failure = std::string("the sender has failed: ") + error.what();
    }
    const auto has_answer = [](const Feed& feed) { return feed.attached() || feed.stopped(); };
    const auto is_refused = [&](const Feed& feed) { return feed.stopped() && !is_left_out(feed); };
    const bool answered =
        std::ranges::all_of(network.feeds, has_answer) || std::ranges::any_of(network.feeds, is_refused);
    const bool stopped = std::ranges::all_of(network.feeds, &Feed::stopped);
    const Lock lock(mutex_);
    if (!end_) end_ = failure;
    if (end_ || answered != standing_.answered || stopped != standing_.stopped) ++standing_.changes;
    standing_.answered = answered;
    standing_.stopped = stopped;
    if (std::exchange(announced, standing_.changes) != standing_.changes) changed_.notify_all();
    if (!end_) continue;
    last_statuses_ = statuses(network);
    for (SegmentStatus& status : last_statuses_) status.relay.reset();
    changed_.notify_all();
    return;
  }
}

void BackgroundSender::stop() {
  if (is_inherited()) return;
  std::call_once(joined_, [this] {
    Lock lock(mutex_);
    if (!end_) end_ = "the sender is closed";
    network_->client.post([] {});
    lock.unlock();
    thread_.join();
    lock.lock();
    network_.reset();
  });
}

BackgroundSender::Standing BackgroundSender::standing() const {
  const Lock lock(mutex_);
  return standing_;
}

void BackgroundSender::wait(std::uint64_t changes, std::chrono::microseconds timeout) const {
  require_own();
  Lock lock(mutex_);
  if (standing_.changes == changes) require_running();
  changed_.wait_for(lock, timeout, [&] { return standing_.changes != changes; });
}

bool BackgroundSender::is_left_out(const Feed& feed) const {
  return delivers_rest_ && feed.stopped() && is_end_of_lease(feed.stop_reason());
}

std::vector<SegmentStatus> BackgroundSender::statuses(const Network& network) const {
  std::vector<SegmentStatus> all;
  all.reserve(segments_.size());
  for (const Feed& feed : network.feeds) {
    all.push_back({segments_[all.size()].name, feed.held(), feed.attached(), feed.stopped(),
                   is_left_out(feed), feed.stop_reason(), feed.relay_of(0), feed.connection_problem(),
                   feed.start_of(0).has_value()});
  }
  return all;
}

std::vector<SegmentStatus> BackgroundSender::segments() {
  require_own();
  try {
    return ask([this](Network& network) { return statuses(network); });
  } catch (const UserError&) {  // It has stopped, and its thread leaves the last word.
    Lock lock(mutex_);
    changed_.wait(lock, [&] { return !last_statuses_.empty(); });
    return last_statuses_;
  }
}

std::chrono::system_clock::time_point BackgroundSender::start_of(Round round) {
  return ask([round](Network& network) {
           std::optional<std::chrono::system_clock::time_point> start;
           for (const Feed& feed : network.feeds) start = std::max(start, feed.start_of(round));
           return start;
         })
      .value();
}

std::optional<Round> BackgroundSender::first_open_round() {
  return ask([](Network& network) {
    std::optional<Round> first;
    for (const Feed& feed : network.feeds)
      first = std::max(first, feed.stopped() ? no_round : feed.first_open_round());
    return first;
  });
}

}  // namespace grove::python
