#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <string>

#include "base/units.h"
#include "model/moments/round_set.h"
#include "protocol/consensus/replicated_log.h"
#include "results/disk_gauge.h"
#include "results/expiry.h"
#include "results/replica_peers.h"

namespace grove {

class TagHistory;
class Ledger;
class Previews;
class Turns;
struct AppliedEntry;
struct Fork;
struct LogEntry;
struct UnknownRounds;
struct View;

class ResultsAhead : public LogsDiverge {
 public:
  ResultsAhead()
      : LogsDiverge(
            "this replica's blocks hold the results of entries that the log does not have. Move its data "
            "directory aside and start it again: it will copy the leader. If it is the only replica, restore "
            "a backup") {}
};

// A replica's results: it turns the log's entries into blocks, and shows readers views of them.
class ResultStore {
 public:
  // Calls `wake` on any thread when is_whole(), can_apply() or is_current() may have changed. Throws
  // UserError.
  explicit ResultStore(
      const std::filesystem::path& data_dir, PeerLine peers = {}, std::function<void()> wake = [] {},
      Micros upkeep_period = second);
  ~ResultStore();

  // Before the entry or checkpoint that brings its campus.
  void set_tag_history(const std::shared_ptr<const TagHistory>& history);
  // Likewise, before the one that begins a history.
  void set_forks(const std::vector<Fork>& forks);
  // Likewise, before any that changes them.
  void set_unknown_rounds(UnknownRounds rounds);

  // For the event loop. None waits for the disk.

  // These two throw UserError if the blocks and the log do not belong together.
  void on_restored(LogIndex index, const Ledger& ledger, std::shared_ptr<const Previews> previews = nullptr);
  // Only while it is whole and can apply.
  void on_applied(const AppliedEntry& applied, const LogEntry& entry, const Ledger& ledger);
  // False while it copies the results of entries that its log does not have.
  bool is_whole() const;
  // False while flushes are too far behind.
  bool can_apply() const;
  // Whether views have all that was applied.
  bool is_current() const;
  // Brings the view's `complete_below` up to the last entry, which otherwise it trails by up to 0.1 s.
  void refresh_completeness(const Ledger& ledger);
  // Lets the last entries be flushed although no more come. True if it did.
  bool seal_if_idle(Micros now);
  void set_standing(PeerStanding standing);
  void on_peer_message(std::uint32_t peer, const Bytes& message);

  // The entries up to this one are flushed, or due to be.
  LogIndex sealed() const;
  // The blocks have the entries up to this one. A restart must replay from a checkpoint at or before it, or
  // from the oldest one kept if there is none.
  LogIndex flushed() const;
  // Nothing is dropped before the first call.
  void set_expiry(const Expiry& expiry);
  // About when the oldest rounds that are kept were saved. Nothing before the first flush.
  std::optional<Micros> kept_since() const;

  // For any thread.
  View view() const;
  // Returns early once final_below has passed `round`.
  View wait_for_final(Round round, Micros timeout) const;
  // Those of these rounds that may have a reading. Where the blocks cannot tell, any may.
  RoundSet occupied(RoundRange rounds) const;
  Turns& turns() const;
  // The recent rate at which rounds with readings became final.
  double rounds_per_s() const;
  // The same for those that the campus reached, whether or not they wait for a source.
  double begun_rounds_per_s() const;
  DiskOutlook disk_outlook() const;
  // Rises with each applied retirement.
  std::uint64_t expiries_applied() const;
  // What keeps the results from being whole or kept up, or nothing.
  std::string trouble() const;

  // Writes all that was applied into blocks, and waits for that. Throws UserError.
  void flush();

  // For tests and benchmarks: flushes all that was applied, and does the merges and the retention that are
  // due.
  void keep_up();

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace grove
