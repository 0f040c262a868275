#include "nodes/promql/budget.h"

#include <fmt/format.h>

namespace grove::promql {
namespace {

constexpr std::size_t work_between_steps = 1 << 14;
// An entry of a hash table and of a list that have just grown, and the heads of their allocations.
constexpr std::size_t bytes_per_entry = 160;

}  // namespace

OutOfRoom::OutOfRoom(std::size_t max_bytes)
    : Unanswerable(fmt::format("the query needs more than {} MiB of memory: choose fewer series, a shorter "
                               "range or a longer step",
                               max_bytes >> 20)) {}

void Budget::Hold::add(std::size_t bytes) {
  if (bytes > budget_.max_bytes_ - budget_.held_) throw OutOfRoom(budget_.max_bytes_);
  budget_.held_ += bytes;
  bytes_ += bytes;
}

void Budget::Hold::add(const Labels& labels, std::size_t bytes) {
  add(bytes_per_entry + 2 * labels.size() * sizeof(Label) + bytes);
}

void Budget::require_affordable(double work) {
  if (work <= max_work) return;
  throw Unanswerable(
      "the query would go through too many samples: choose fewer series or a shorter range. Over long "
      "ranges, use sum_over_time of NAME_sum and NAME_count, which read the stored minutes and hours");
}

void Budget::step() {
  require_affordable(static_cast<double>(spent_));
  next_step_ = spent_ + work_between_steps;
  step_();
}

std::string_view Budget::keep(std::string text) {
  spend(text.size());
  if (!texts_.contains(text)) of_texts_.add(bytes_per_entry + text.capacity());
  return *texts_.insert(std::move(text)).first;
}

}  // namespace grove::promql
