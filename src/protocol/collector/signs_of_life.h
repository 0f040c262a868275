#pragma once

#include "protocol/collector/left_copies.h"
#include "protocol/collector/trouble_board.h"
#include "protocol/ledger/ledger.h"

namespace grove {

// What is known of the holder of a binding lease, or of a journal that is about to have one, before a person
// gives it up.
struct SignOfLife {
  SegmentId segment = 0;
  std::optional<Micros> heard_at;  // If that was lately, and it does not wait for another member.
  std::optional<std::uint64_t> incarnation;
  SensorSet sensors;
  JournalId journal = 0;       // 0 for a sender.
  bool is_asking = false;      // For seats there, just now.
  bool has_lost_copy = false;  // Its journal goes on without it.
  // For the members of its journal that are in touch, and wait for another host.
  std::optional<KeepCopy> survivors;
  bool has_just_lost_copy = false;  // So the person may not know that it goes on.
  // It would hear of no retirement. One from before journals cannot be heard either, so it passes for alive.
  bool is_of_other_release = false;
};

// The journal that a person has named, or 0. Only that one is then looked at.
struct NamedGateway {
  JournalId journal = 0;
  Micros now = 0;  // By the clock of a sign's `heard_at`.
};

// Stands for the news that such a host cannot give. The journal's id is its token.
TroubleNews news_of_other_release(SegmentId segment, JournalId journal);

// Members of journals that have lately said that they cannot go on.
class WaitingMembers {
 public:
  // Returns what the log must keep for later leaders.
  std::optional<Survivor> note(const GatewayReport& report, const Ledger& ledger, Micros unix_time);
  std::optional<KeepCopy> survivors_of(JournalId journal, const Ledger& ledger, Micros unix_time) const;
  bool has_primary(const KeepCopy& survivors) const;
  const LeftCopies& copies() const { return copies_; }
  bool is_asking(SeatBook::Key key, Micros unix_time) const;
  // How long ago it last asked for seats there.
  std::optional<Micros> since_asking(SeatBook::Key key, Micros unix_time) const;
  bool has_just_gone_alone(JournalId journal, Micros unix_time) const;
  // In order.
  std::vector<SegmentId> segments_with_survivor(const Ledger& ledger, Micros unix_time) const;

 private:
  struct Heard {
    Micros unix_time = 0;
    bool is_primary = false;
    // Since when it has waited with nothing changed for its journal.
    Micros since_unix = 0;
    Standstill standstill;
  };

  std::optional<Survivor> note(const HostReport& report, const Ledger& ledger, Micros unix_time);

  std::map<std::pair<JournalId, journal::HostName>, Heard> heard_;
  std::map<SeatBook::Key, Micros> asked_at_;
  std::map<JournalId, Micros> gone_alone_at_;
  LeftCopies copies_;
};

// One for each binding lease that a retirement of these sensors would end, and for each journal that it
// concerns and that has no lease there.
std::vector<SignOfLife> signs_of_life(const SensorSet& sensors, const Ledger& ledger,
                                      const TroubleBoard& board, const WaitingMembers& waiting,
                                      Micros unix_time, const NamedGateway& named = {});

}  // namespace grove
