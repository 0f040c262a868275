#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <stdexcept>
#include <vector>

// What gateways promise for readings that bear their own times, judged only by what senders and readers see.
// It includes nothing of the product, and knows of no fault, restore or retirement that could excuse a
// breach.
namespace grove::contract {

using Sensor = std::uint32_t;
using Series = std::uint32_t;
using Round = std::uint64_t;

class Breach : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

struct Reading {
  Sensor sensor = 0;
  Round round = 0;
  std::uint64_t value = 0;
};

struct Totals {
  std::uint64_t count = 0;
  unsigned __int128 sum = 0;
  unsigned __int128 sum_squares = 0;

  bool operator==(const Totals&) const = default;
};

// Any call may throw a Breach.
class Contract {
 public:
  enum class Answer : std::uint8_t { success, refusal };

  // The operator has put the sensor into this series. Edits take effect in order, at rounds that are not
  // promised.
  void place(Sensor sensor, Series series) { series_of_[sensor].push_back(series); }
  // Call it for each attempt. One that gets no answer may count or not.
  void send(const Reading& reading);
  void answer(const Reading& reading, Answer answer);

  void see_complete(Series series, Round round, const Totals& totals);
  void see_final(Round round);
  // Once all has healed: no acknowledged reading may still wait for its round.
  void finish();

  std::uint64_t success_count() const { return success_count_; }

 private:
  struct Attempts {
    unsigned unrefused = 0;
    bool has_succeeded = false;
  };
  using Cell = std::map<std::uint64_t, Attempts>;  // By value.
  struct RoundRecord {
    std::map<Sensor, Cell> cells;
    std::map<Series, Totals> rows;
  };

  using Edits = std::map<Sensor, std::size_t>;  // For each sensor, an index of its series.
  struct Search;

  void judge(Round round, bool is_newly_final = false);

  std::map<Sensor, std::vector<Series>> series_of_;
  Edits in_effect_;  // At least these, in the last final round.
  std::map<Round, RoundRecord> rounds_;
  Round final_below_ = 0;
  std::uint64_t success_count_ = 0;
};

}  // namespace grove::contract
