#pragma once

#include "upgrade/format_8/ledger.h"
#include "upgrade/format_8/unchanged.h"

namespace grove::format_8 {

// Counts the repeats of held values. They are previews until their lease's seal passes, then settled, and
// then handed to the store, once. Like the ledger, it is a pure function of the log.
class RepeatBook {
 public:
  // A seal may pass a week at once. Later entries then write the rest, and until then readers add it.
  static constexpr std::uint64_t default_cells_per_entry = 1 << 17;

  // What an entry has done.
  struct News {
    std::vector<Repeat> written;  // Runs of one series each, in order of sensor.
    RoundSet changed;             // The rounds whose results may be different.
    std::vector<SensorId> heard;  // These have repeats that have begun to count.
  };

  explicit RepeatBook(std::uint64_t cells_per_entry = default_cells_per_entry)
      : cells_per_entry_(cells_per_entry) {}

  // Call it once the ledger has applied the command.
  void apply(const Command& command, bool is_taken, const Ledger& ledger);
  // For one round of a repeat that is_amendment().
  void amend(const Repeat& repeat, const Campus& campus);
  // Call it before the ledger's own.
  News finish_entry(const Ledger& ledger);

  void save(ByteWriter& out) const;
  void load(ByteReader& in, const Ledger& ledger);

 private:
  using OfLease = Previews::OfLease;

  auto& shelf_of(std::uint64_t token) { return state_.shelves_[token % state_.shelves_.size()]; }
  OfLease& edit(const Lease& lease);
  RepeatRuns& edit(OfLease& open, SeriesId series, SensorId sensor) const;
  void erase(std::uint64_t token);

  void take(const Supplement& supplement, const Ledger& ledger);
  void overwrite(OfLease& open, const Repeat& repeat, const Seat& seat, SeriesId series);
  void cut(OfLease& open, const std::function<Round(SensorId)>& end_of);
  void follow(const Lease& lease, const Ledger& ledger);
  void show(OfLease& open, Round end);
  void settle(OfLease& open, Round end);
  void settle(SeriesId series, std::vector<Repeat> repeats);
  void forget_settled(OfLease& open) const;
  void settle_revocable(const Ledger& ledger);
  void write_some();
  void load_lease(ByteReader& in, const Ledger& ledger);
  void load_settled(ByteReader& in, const Ledger& ledger);

  std::uint64_t cells_per_entry_;
  Previews state_;

  // None of the rest is stored.
  std::map<std::uint64_t, Seats> seats_;  // Of each lease in state_, as its runs were last cut to them.
  Edition edition_ = 1;
  News news_;
  bool may_have_new_seats_ = false;
};

}  // namespace grove::format_8
