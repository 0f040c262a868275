#pragma once

#include <map>
#include <memory>

#include "base/machine.h"
#include "io/net/event_loop.h"
#include "lab/load/scorer.h"
#include "protocol/source/source.h"

namespace grove::load {

// What the sources of one worker share.
struct Workbench {
  const Campus& campus;
  const LoadOptions& options;
  Board& board;
  EventLoop& loop;
  check::LoadRecord record;
  std::map<SegmentId, SegmentTally> tallies;
  bool started = false;  // record.terms is set.

  Micros run_time() const { return EventLoop::now() - board.start; }
};

// Whatever offers a lane's readings, as its worker sees it.
class Offerer : public Machine {
 public:
  // A new source for the same sensors. After a crash, destroy this one. Null unless this one is attached and
  // has caught up.
  virtual std::unique_ptr<Offerer> make_successor(FaultNotice::SourceFault fault) = 0;
  virtual void wake() = 0;
  // Hands the board its counts since the last call.
  virtual void report() = 0;
  virtual void close() = 0;

  bool was_attached() const { return was_attached_; }
  virtual bool finished() { return source().stopped(); }

  void on_connected(ConnectionId connection, const Peer& peer, Micros now) override {
    source().on_connected(connection, peer, now);
  }
  void on_bytes(ConnectionId connection, ByteView bytes, Micros now) override {
    source().on_bytes(connection, bytes, now);
  }
  void on_closed(ConnectionId connection, Micros now) override { source().on_closed(connection, now); }

 protected:
  virtual Source& source() = 0;
  // Tells the board once a lane's first source is attached. Throws UserError if that one is turned away.
  void note_attachment(Workbench& bench, const Lane& lane, bool is_first);
  // Records a problem if the source never attached, or stopped for another reason than `expected`.
  void check_end(Workbench& bench, const Lane& lane, std::optional<Verdict> expected = std::nullopt);

 private:
  bool was_attached_ = false;
};

std::uint64_t fresh_token();

}  // namespace grove::load
