#pragma once

#include "results/timeline.h"
#include "sim_gateway/scene.h"
#include "sim_gateway/site_plan.h"

namespace grove::sim {

Timeline timeline_of(const Ledger& ledger);

// Adds up what the replicas apply, and shows the contract what the results' readers would see.
class Reader {
 public:
  struct Row {
    std::uint64_t count = 0;
    Uint128 sum = 0;
    Uint128 sum_squares = 0;
    Extremes extremes;
    std::array<std::uint64_t, lower_edges.size()> bands{};
  };
  // What a backup has of it.
  struct Results {
    LogIndex index = 0;
    std::shared_ptr<const Campus> campus;
    std::map<std::pair<Round, SeriesId>, Row> rows;
    std::vector<Round> complete_below;
    Round final_below = 0;
  };

  // Keeps the reference.
  explicit Reader(Scene& scene);
  Reader(const Reader&) = delete;

  const Results& results() const { return results_; }
  contract::Rows rows_by_round() const;
  // Whether a round that is not final has a reading or a repeat.
  bool has_open_rows() const;
  void restore(const Results& backup);

  // For each command of a person, with the results of its entry, before any of those is final.
  std::function<void(const Expire&, const Ledger&)> on_retirement;

 private:
  void follow(const AppliedEntry& applied, const LogEntry& entry, const Ledger& ledger);
  void follow_edit(const Campus& campus);
  void add(const Partial& partial);
  void add(const Repeat& repeat, const Campus& campus);
  static void add(Row& row, const Repeat& repeat, const Campus& campus);
  Row& change(Round round, SeriesId series);
  void show(Round round, SeriesId series, const Campus& campus);
  void show_complete(const Ledger& ledger);
  void show_final(const Ledger& ledger);
  void tell_seats(const Ledger& ledger);

  Scene& scene_;
  Results results_;
  std::set<std::pair<Round, SeriesId>> changed_;  // Complete rows, in this entry.
  std::shared_ptr<const Previews> previews_;
  std::map<SeatBook::Key, std::string> told_;
};

}  // namespace grove::sim
