#pragma once

#include <absl/container/node_hash_set.h>

#include <functional>

#include "base/errors.h"
#include "nodes/promql/labels.h"

namespace grove::promql {

// A well-formed query that has no answer, or none that Grove can give.
class Unanswerable : public UserError {
 public:
  using UserError::UserError;
};

class OutOfRoom : public Unanswerable {
 public:
  explicit OutOfRoom(std::size_t max_bytes);
};

// The memory and the work that one query may take. For one thread.
class Budget {
 public:
  // A unit of work is what one operation does to one value, which takes a few nanoseconds.
  static constexpr double max_work = 2e9;

  // Memory that counts for as long as this lasts.
  class Hold {
   public:
    explicit Hold(Budget& budget, std::size_t bytes = 0) : budget_(budget) { add(bytes); }
    Hold(const Hold&) = delete;
    ~Hold() { budget_.held_ -= bytes_; }

    // Call it before allocating. Throws OutOfRoom.
    void add(std::size_t bytes);
    // For a copy of the labels in a table, and `bytes` beside it.
    void add(const Labels& labels, std::size_t bytes);
    void raise_to(std::size_t bytes) { add(bytes - std::min(bytes, bytes_)); }

   private:
    Budget& budget_;
    std::size_t bytes_ = 0;
  };

  // `step` is called between short pieces of work, and may wait or throw.
  Budget(std::size_t max_bytes, std::function<void()> step) : max_bytes_(max_bytes), step_(std::move(step)) {}

  // Throws Unanswerable if that much work is too much.
  static void require_affordable(double work);
  void spend(std::size_t work) {
    spent_ += work;
    if (spent_ >= next_step_) step();
  }
  // For one pass over a series.
  void spend_on_series(std::size_t values) { spend(values + work_per_series); }

  // A copy that lasts as long as the budget.
  std::string_view keep(std::string text);

 private:
  static constexpr std::size_t work_per_series = 32;

  void step();

  std::size_t max_bytes_;
  std::function<void()> step_;
  std::size_t held_ = 0;
  std::size_t spent_ = 0;
  std::size_t next_step_ = 0;
  absl::node_hash_set<std::string> texts_;
  Hold of_texts_{*this};
};

}  // namespace grove::promql
