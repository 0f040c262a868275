#pragma once

#include "gateway/host/fold.h"
#include "gateway/host/host.h"
#include "gateway/host/host_disk.h"
#include "gateway/host/keeping.h"
#include "gateway/host/refusals.h"
#include "gateway/host/shortage.h"
#include "gateway/journal/journal.h"

namespace grove::gateway {

// Keeps a host's spool in its journal. It folds the journal when the host becomes the primary, and then
// commits the spool's changes, one write at a time.
//
// A poll is exchange(), work() and exchange() again. Only work() waits for the disk, and it does not use the
// host, so that may be locked for the other two alone. Poll again at once while exchange() returns true.
class Scribe {
 public:
  // Tells the transport who may connect.
  using OnHosts = std::function<void(const HostRecord&)>;

  // Keeps the references. `record` is the disk's.
  Scribe(HostRecord record, journal::Run run, JournalLimits limits, Transport& transport, HostDisk& disk,
         OnHosts on_hosts, bool is_reserve = false);

  // Null while it has none. Valid until the next poll.
  journal::Journal* own_journal() { return journal_ ? &*journal_ : nullptr; }
  // The host that it follows.
  std::optional<journal::HostName> primary() const { return journal_ ? journal_->primary() : std::nullopt; }

  // `shares_keys` is as for a Journal.
  void on_connected(ConnectionId connection, const Peer& peer, Micros now, bool shares_keys = true);
  void on_bytes(ConnectionId connection, ByteView bytes, Micros now);
  void on_closed(ConnectionId connection, Micros now);
  // It puts off a write for up to `patience`, and then wants a poll by write_put_off_until().
  bool exchange(Host& host, Instant now, Micros patience = 0);
  Micros write_put_off_until() const { return write_put_off_until_; }
  Micros work(Micros now);

 private:
  // What lasts while this host's records are the journal's last.
  struct Office : Fold {
    explicit Office(const journal::Copy& copy) : Fold(copy) {}

    std::deque<Bytes> unwritten;
    std::size_t snapshot_records = 0;  // The last of those.
    std::optional<journal::Position> last_written;
    bool is_writing = false;
    bool ends_in_snapshot = true;  // Or may do so.
    Micros time_offset = 0;        // Of the snapshots' times from the steady clock.
    Micros forgets_at = 0;         // Until then the end of a write forgets nothing.
    bool owes_write = false;       // These two are to free room.
    bool owes_snapshot = false;
    journal::RecordSpan refusals;  // As far as they are committed.
    bool writes_refusals = false;  // The write that is under way has some.
  };

  void follow_record();
  bool leave_journal(Micros now);
  void close_journal(Micros now);
  void mend_only_copy(Micros now);
  void review_reach(Micros now);
  void append(Office& office);
  void review_office();
  Host::Role role() const;
  journal::Intent intent(const Host& host) const;
  journal::RecordSpan known_refusals() const;
  bool end_write(Office& office, Host& host, Instant now);
  bool begin_write(Office& office, Host& host, Instant now);
  void forget(Office& office, Host& host, const JournalLimits& limits, Unbacked unbacked, Micros now);
  void make_room(Office& office, Host& host, Micros now);
  std::optional<std::size_t> list_unsaved();
  bool try_to_keep(const UndeliveredReadings& readings, const Campus& campus);
  bool list_behind_damage();
  void before_overruling();
  void list_undelivered(Micros now);

  const journal::Run run_;
  const bool is_reserve_;
  const JournalLimits limits_;
  Transport& transport_;
  HostDisk& disk_;
  const OnHosts on_hosts_;

  HostRecord record_;
  std::optional<HostRecord> next_record_;
  std::optional<journal::Journal> journal_;
  std::optional<journal::RosterRequest> request_;
  std::vector<journal::RosterAnswer> answers_;
  bool is_first_journal_ = true;
  bool leaves_retired_journal_ = false;
  bool is_retired_ = false;
  bool gives_up_copy_ = false;  // It is the only one of a retired journal, and cannot be mended.
  bool was_overruled_ = false;
  std::optional<journal::Position> listed_behind_;
  Instant exchanged_at_;
  Micros write_put_off_until_ = never;
  Micros salvages_again_at_ = 0;
  Shortage shortage_;
  BackupWatch backups_;
  bool is_crowded_ = false;
  Micros measures_disk_at_ = 0;
  std::optional<RefusalLister> refusals_;  // For as long as the journal.
  Micros orphan_since_ = never;
  std::optional<CopyReach> reach_;
  std::vector<SparkplugSession> former_sessions_;  // Until the host next leads.

  std::optional<Office> office_;
  std::uint64_t followings_ = 0;  // The journal's count when the office began.
  bool has_lost_office_ = false;
  UndeliveredReadings undelivered_;
  std::shared_ptr<const Campus> campus_;  // Theirs.
  Micros lists_again_at_ = 0;
};

}  // namespace grove::gateway
