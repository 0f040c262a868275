#include "store/shares.h"

#include <absl/cleanup/cleanup.h>

#include <future>
#include <list>

namespace grove::store {
namespace {

// With fewer, starting a thread would take about as long as it saves.
constexpr std::size_t min_shares = 4;
// Of all the helpers' tables together.
constexpr std::size_t max_own_cells = 1 << 18;

struct Task {
  std::span<const Columns::Member> members;
  std::size_t first_column = 0;
  std::size_t width = 0;
  Cells own;  // Empty unless a helper has done it.
};

struct TurnedAway {};

// A helper drops its task as soon as another reader wants its processor, so that nobody waits for it.
class Team {
 public:
  Team(std::vector<Task>& tasks, std::size_t rows, SpareProcessors& spare, ReadShare read)
      : rows_(rows), spare_(spare), read_(read) {
    for (Task& task : tasks) left_.push_back(&task);
  }
  Team(const Team&) = delete;
  ~Team() { is_over_ = true; }

  // Null if all are done. It finds helpers for the others.
  Task* next() {
    end_helpers(/*waits=*/false);
    Task* const task = take();
    if (task == nullptr) {
      end_helpers(/*waits=*/true);
      return take();
    }
    while (helpers_.size() < count_left() / 2 && add_helper()) {
    }
    return task;
  }

 private:
  std::size_t count_left() {
    const std::lock_guard lock(mutex_);
    return left_.size();
  }

  Task* take() {
    const std::lock_guard lock(mutex_);
    if (left_.empty()) return nullptr;
    Task* const task = left_.front();
    left_.pop_front();
    return task;
  }

  bool add_helper() {
    if (!spare_.take_spare()) return false;
    try {
      helpers_.push_back(std::async(std::launch::async, [this] { help(); }));
      return true;
    } catch (const std::system_error&) {
      spare_.give_back();
      return false;
    }
  }

  void end_helpers(bool waits) {
    helpers_.remove_if([&](std::future<void>& helper) {
      if (!waits && helper.wait_for(std::chrono::seconds(0)) != std::future_status::ready) return false;
      helper.get();
      return true;
    });
  }

  void help() {
    const absl::Cleanup leave = [this] { spare_.give_back(); };
    const auto step = [this] {
      if (is_over_ || spare_.is_wanted()) throw TurnedAway();
    };
    while (Task* const task = take()) {
      try {
        task->own.resize(rows_ * task->width);
        read_({task->members, task->own, task->width, task->first_column}, step);
      } catch (const TurnedAway&) {
        task->own = {};
        const std::lock_guard lock(mutex_);
        return left_.push_front(task);
      }
    }
  }

  const std::size_t rows_;
  SpareProcessors& spare_;
  ReadShare read_;
  std::atomic<bool> is_over_ = false;
  std::mutex mutex_;
  std::list<Task*> left_;
  std::list<std::future<void>> helpers_;  // Last, since their end waits for their threads.
};

// None if the work is too little to share, or the tables would be too large.
std::vector<Task> tasks_of(const Columns& columns, std::size_t rows) {
  std::vector<Task> tasks;
  if (columns.members().size() < min_shares * share_series) return tasks;
  std::size_t cells = 0;
  for (auto rest = columns.members(); !rest.empty(); rest = rest.subspan(tasks.back().members.size())) {
    const auto members = rest.first(std::min(rest.size(), share_series));
    const auto [first, last] = std::ranges::minmax(members, {}, &Columns::Member::column);
    tasks.push_back({members, first.column, std::size_t{last.column} + 1 - first.column});
    cells += rows * tasks.back().width;
    if (cells > max_own_cells) return {};
  }
  return tasks;
}

}  // namespace

void read_in_shares(const Columns& columns, Cells& out, SpareProcessors* spare, Step step, ReadShare read) {
  const std::size_t width = columns.count();
  const std::size_t rows = out.size() / std::max<std::size_t>(width, 1);
  std::vector<Task> tasks = spare == nullptr ? std::vector<Task>() : tasks_of(columns, rows);
  if (tasks.empty()) return read({columns.members(), out, width}, step);
  Team team(tasks, rows, *spare, read);
  while (const Task* const task = team.next()) read({task->members, out, width}, step);
  for (const Task& task : tasks) {
    for (std::size_t row = 0; row < rows && task.own.size() != 0; ++row) {
      for (std::size_t column = 0; column < task.width; ++column)
        out.add(row * width + task.first_column + column, task.own[row * task.width + column]);
    }
  }
}

}  // namespace grove::store
