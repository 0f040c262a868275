#pragma once

#include "protocol/collector/previews.h"
#include "protocol/ledger/ledger.h"

namespace grove {

// Counts the repeats of held values. They are previews until their lease's seal or finality passes, then
// settled, and then handed to the store, once. Like the ledger, it is a pure function of the log.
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
  void apply(const Command& command, const Ledger::Outcome& outcome, const Ledger& ledger);
  // For one round of a repeat that is_amendment().
  void amend(const Repeat& repeat, const Campus& campus);
  // Call it before the ledger's own.
  News finish_entry(const Ledger& ledger);
  // As of the last entry.
  const std::shared_ptr<const Previews>& previews() const { return published_; }

  void save(ByteWriter& out) const;
  void load(ByteReader& in, const Ledger& ledger);

 private:
  using OfLease = Previews::OfLease;

  auto& shelf_of(std::uint64_t token) { return state_.shelves_[token % state_.shelves_.size()]; }
  OfLease& edit(std::uint64_t token);
  OfLease& edit(const Lease& lease);
  RepeatRuns& edit(OfLease& open, SeriesId series, SensorId sensor) const;
  void erase(std::uint64_t token);
  void publish();

  void take(const Supplement& supplement, const Ledger& ledger);
  void amend_all(const Repeat& amendment, const Ledger& ledger);
  Repeat placed(Repeat amendment, const Ledger& ledger) const;
  void overwrite(OfLease& open, const Repeat& repeat, const Lease& lease, SeriesId series);
  void cut(OfLease& open, const std::function<Round(SensorId)>& end_of);
  void follow(const Lease& lease, const Ledger& ledger);
  void put_to_sleep(std::uint64_t token);
  std::set<std::uint64_t> leases_to_review(const LeaseTable& table);
  void review_dormant(std::uint64_t token, const Ledger& ledger);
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
  // By token and sensor: how far its repeats have been settled ahead of the seal, for being too many.
  std::map<std::uint64_t, std::map<SensorId, Round>> settled_early_;

  // None of the rest is stored.
  // Of each lease in state_, as its runs were last cut to them. Empty while it is dormant.
  std::map<std::uint64_t, Seats> seats_;
  std::set<std::uint64_t> dormant_;
  std::uint64_t reviewed_changes_ = 0;  // The lease table's count of them.
  bool has_dormant_ = false;
  Edition edition_ = 1;
  std::shared_ptr<const Previews> published_ = std::make_shared<Previews>();
  News news_;
  bool has_changed_ = false;
  bool may_have_new_seats_ = false;
};

}  // namespace grove
