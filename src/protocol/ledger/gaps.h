#pragma once

#include "protocol/ledger/seat_book.h"

namespace grove {

// The rounds in which a restored log may lack acknowledged readings that no gateway can send again, since its
// journal has dropped them. They stay provisional until a person accepts the loss, or restores a newer
// backup.
class Gaps {
 public:
  // For a journal's first report on a segment after a restore, before the book takes it. The journal drops
  // nothing more until it has sent what the log lacks.
  void compare(const SeatReport& report, SeatBook::Key key, const SeatBook& seats,
               const SeatBook::View& view);
  void accept(SeatBook::Key key) { rounds_.erase(key); }

  // The ends are rough, since a few readings may be ahead of their rows.
  const std::map<SeatBook::Key, RoundRange>& all() const { return rounds_; }
  // No round from here on may become final.
  Round first_round() const;

 private:
  std::map<SeatBook::Key, RoundRange> rounds_;

 public:
  GROVE_FIELDS(rounds_)
};

}  // namespace grove
