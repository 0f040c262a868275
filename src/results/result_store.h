#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <string>

#include "base/units.h"
#include "io/storage/log_reader.h"
#include "model/moments/round_set.h"
#include "results/disk_gauge.h"

namespace grove {

class History;
class Ledger;
class RoundReader;
class Summaries;
class Turns;
struct AppliedEntry;
struct LogEntry;
struct View;

// A replica's results. They are read from the log, with an index that a replay rebuilds, and from an archive
// of what retention has dropped.
class ResultStore {
 public:
  // Called on any thread, with a message for another replica's store. Peer 0 is all of them.
  using SendToPeer = std::function<void(std::uint32_t peer, Bytes message)>;

  // Keeps the reference, and does not use it before on_restored or on_applied.
  ResultStore(const std::filesystem::path& data_dir, const LogReader& log, std::size_t peer_count = 0,
              SendToPeer send = {}, Micros upkeep_period = second);
  ~ResultStore();

  // The collector's events. on_applied never waits for the disk.
  void on_restored(LogIndex index, const Ledger& ledger);
  void on_applied(const AppliedEntry& applied, const LogEntry& entry, const Ledger& ledger);
  // Brings the view's `complete_below` up to the last entry, which otherwise it trails by up to 0.1 s.
  void refresh_completeness(const Ledger& ledger);
  void on_peer_message(std::uint32_t peer, Bytes message);

  // The index on disk covers the log up to here, and trails it by about a second. A restart must replay
  // from a checkpoint at or before this entry, or from the oldest one kept if there is no such checkpoint.
  LogIndex indexed_through() const;
  // The same for the blocks.
  LogIndex flushed() const;
  // Results that were final at this Unix time may go. None does before the first call.
  void drop_final_before(Micros unix_time);
  // Retention lets the log drop the entries before this one. 0 while results are kept for ever.
  LogIndex droppable_before() const;

  // For any thread.
  View view() const;
  // Returns early once final_below has passed `round`.
  View wait_for_final(Round round, Micros timeout) const;
  // Those of these rounds that may have a reading. Where the index does not reach, any may.
  RoundSet occupied(RoundRange rounds) const;
  const RoundReader& reader() const;
  Turns& turns() const;
  const Summaries& summaries() const;
  const History& history() const;
  // Whether the history lacks some of these rounds, which another replica has or may have.
  bool awaits_history(const View& view, RoundRange rounds = {0, no_round}) const;
  // The recent rate at which rounds with readings became final.
  double rounds_per_s() const;
  // The same for those that the campus reached, whether or not they wait for a source.
  double begun_rounds_per_s() const;
  DiskOutlook disk_outlook() const;
  // Rises with each applied retirement.
  std::uint64_t expiries_applied() const;
  // Why the index cannot be kept up, or nothing.
  std::string trouble() const;

  // Brings the index, the summaries and retention up to date, as a thread of the store does each period.
  void keep_up();

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace grove
