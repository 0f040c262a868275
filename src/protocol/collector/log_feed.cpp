#include "protocol/collector/log_feed.h"

#include "protocol/tuning.h"

namespace grove {
namespace {

// A campus takes about 0.15 ms for each thousand sensors to decode, so a smaller one holds up no loop.
constexpr std::size_t least_sensors_of_large_campus = 50'000;

bool is_edit_of_large_campus(const Command& command) {
  const auto* const edit = std::get_if<SetCampus>(&command);
  return edit != nullptr && edit->campus->sensors.size() >= least_sensors_of_large_campus;
}

}  // namespace

Micros LogFeed::entry_time() {
  if (unix_time_) return *unix_time_;
  ahead_.enter_term(term_, unix_time_.emplace(host_.unix_time()));
  if (const Micros leap = host_.unsettled_leap(); leap > 0) {
    ahead_.apply(commands_.emplace_back(DoubtClock{leap}), *unix_time_);
    waiters_.by_command.emplace_back();
  }
  return *unix_time_;
}

bool LogFeed::add(Partial partial, const Feedback::Origin& origin,
                  std::unique_ptr<const PartialCoding> coding) {
  if (!ahead_.offer(partial, entry_time())) return false;
  codings_.resize(commands_.size());
  codings_.push_back(std::move(coding));
  commands_.emplace_back(std::move(partial));
  waiters_.by_command.emplace_back(origin);
  return true;
}

void LogFeed::add(Command command, Answer answer) {
  // At the head of an entry, the other replicas can find an edit and prepare it off their loops.
  if (is_edit_of_large_campus(command) && ahead_.campus() && !commands_.empty()) propose(last_entry_);
  ahead_.apply(command, entry_time());
  commands_.push_back(std::move(command));
  waiters_.by_command.push_back(answer ? Waiter(std::move(answer)) : Waiter());
}

void LogFeed::after_commit(std::function<void()> then) {
  entry_time();
  waiters_.afterwards.push_back(std::move(then));
}

Micros LogFeed::next_entry() const {
  return proposed_.size() >= max_entries_in_flight ? never : is_idle() ? 0 : last_entry_ + entry_gap;
}

void LogFeed::propose(Micros now) {
  if (!unix_time_) return;
  // Old leases are forgotten only between chapters, which a slow campus would take days to fill.
  const Micros retention = ahead_.campus() ? ahead_.campus()->retention : 0;
  if (retention != 0 && now - chapter_start_ >= std::max(retention / checkpoints_per_retention, second))
    writer_ = {};
  if (writer_.opens_chapter()) chapter_start_ = now;
  ahead_.finish_entry(writer_.opens_chapter(), *unix_time_);
  OwnEntry& entry =
      unapplied_.emplace_back(OwnEntry{term_, std::exchange(commands_, {}), std::exchange(codings_, {})});
  log_.propose(writer_.write(entry, *std::exchange(unix_time_, std::nullopt)));
  proposed_.push_back(std::exchange(waiters_, {}));
  last_entry_ = now;
}

void LogFeed::on_applied(std::vector<Ledger::Outcome> outcomes,
                         const std::function<void(const Feedback::Origin&, bool)>& confirm) {
  const Waiters waiters = std::move(proposed_.front());
  proposed_.pop_front();
  unapplied_.pop_front();
  for (std::size_t index = 0; index < waiters.by_command.size(); ++index) {
    const Waiter& waiter = waiters.by_command[index];
    if (const auto* origin = std::get_if<Feedback::Origin>(&waiter))
      confirm(*origin, std::get<bool>(outcomes[index]));
    if (const auto* answer = std::get_if<Answer>(&waiter)) (*answer)(outcomes[index]);
  }
  for (const std::function<void()>& then : waiters.afterwards) then();
}

void LogFeed::forget_waiters() {
  const auto forget = [](Waiters& waiters) {
    std::ranges::fill(waiters.by_command, Waiter{});
    waiters.afterwards.clear();
  };
  forget(waiters_);
  std::ranges::for_each(proposed_, forget);
}

}  // namespace grove
