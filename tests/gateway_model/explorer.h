#pragma once

#include <absl/container/flat_hash_set.h>
#include <fmt/format.h>

#include <cstdint>
#include <deque>
#include <string>
#include <string_view>
#include <type_traits>

namespace grove::model {

struct Step {
  const char* format = "";
  int first = 0;
  int second = 0;
};

struct Exploration {
  std::size_t state_count = 0;
  std::string violation;  // Empty if there is none.
  std::string story;      // A shortest way to it.
};

// Visits every state that a model can reach. The model gives:
//   State start();
//   void for_each_next(const State&, visit);    visit(Step, const State&)
//   const char* violation(const State&, bool is_dead_end);
template <class Model>
class Explorer {
 public:
  explicit Explorer(const Model& model) : model_(model) {}

  Exploration run() {
    add(model_.start(), 0);
    for (std::uint32_t index = 0; index < states_.size(); ++index) {
      bool is_dead_end = true;
      model_.for_each_next(states_[index], [&](Step, const State& next) {
        if (bytes_of(next) == bytes_of(states_[index])) return;
        is_dead_end = false;
        add(next, index);
      });
      if (const char* violation = model_.violation(states_[index], is_dead_end))
        return {states_.size(), violation, story_of(index)};
    }
    return {states_.size()};
  }

 private:
  using State = typename Model::State;
  static_assert(std::has_unique_object_representations_v<State>);

  static std::string_view bytes_of(const State& state) {
    return {reinterpret_cast<const char*>(&state), sizeof state};
  }

  // Hashes and compares states by their numbers, so that each is stored once.
  struct ByContent {
    const std::deque<State>* states;

    std::string_view at(std::uint32_t index) const { return bytes_of((*states)[index]); }
    std::size_t operator()(std::uint32_t index) const { return absl::Hash<std::string_view>()(at(index)); }
    bool operator()(std::uint32_t one, std::uint32_t other) const { return at(one) == at(other); }
  };

  void add(const State& state, std::uint32_t parent) {
    states_.push_back(state);
    if (seen_.insert(states_.size() - 1).second) {
      parents_.push_back(parent);
    } else {
      states_.pop_back();
    }
  }

  std::string story_of(std::uint32_t index) const {
    if (index == 0) return "";
    Step taken;
    model_.for_each_next(states_[parents_[index]], [&](Step step, const State& next) {
      if (bytes_of(next) == bytes_of(states_[index])) taken = step;
    });
    return story_of(parents_[index]) + fmt::format(fmt::runtime(taken.format), taken.first, taken.second) +
           "\n";
  }

  const Model& model_;
  std::deque<State> states_;
  std::deque<std::uint32_t> parents_;
  absl::flat_hash_set<std::uint32_t, ByContent, ByContent> seen_{0, ByContent{&states_}, ByContent{&states_}};
};

template <class Model>
Exploration explore(const Model& model) {
  return Explorer(model).run();
}

}  // namespace grove::model
