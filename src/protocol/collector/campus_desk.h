#pragma once

#include <map>
#include <memory>

#include "model/campus/slice.h"
#include "protocol/collector/trouble_board.h"
#include "protocol/ledger/ledger.h"

namespace grove {

// How far one gateway has followed the edits of the campus.
struct EditProgress {
  // An id in service that the gateway wants, or has yet to hear of, and that has no seat.
  struct Unseated {
    SensorId sensor = 0;
    // The earlier id whose open seat takes the sensor's readings meanwhile, if there is one.
    std::optional<SensorId> seated_as;
  };

  std::string gateway;
  std::vector<SegmentId> segments;
  bool is_running = false;
  std::uint32_t campus_version = 0;  // 0 if this leader has not been told.
  std::vector<Unseated> unseated;
};

// Where gateways tell the leader which campus they use, and get a newer one if they cannot reach the API. It
// stores nothing, and no result depends on it.
class CampusDesk {
 public:
  // Tells whether a source is connected to one of the segment's relays.
  using IsAttended = std::function<bool(SegmentId)>;

  explicit CampusDesk(Micros now) : opened_at_(now) {}

  CampusReply answer(const CampusRequest& request, const Ledger& ledger, Micros now);
  // A report of that journal has come through a relay.
  void note_report(JournalId journal, const Ledger& ledger, Micros now);

  // One for each gateway that is running in these segments, or that rounds wait for there.
  std::vector<EditProgress> progress_in(const SegmentIds& segments, const Ledger& ledger,
                                        const TroubleBoard& board, const IsAttended& is_attended,
                                        Micros now) const;

 private:
  struct Heard {
    Micros at = 0;
    std::uint32_t campus_version = 0;
  };
  // The slices of one version that have been asked for. Together they are about as large as the campus.
  struct Slices {
    explicit Slices(std::shared_ptr<const Campus> whole) : campus(std::move(whole)), slicer(*campus) {}

    std::shared_ptr<const Campus> campus;
    Slicer slicer;
    std::map<SegmentId, std::string> coded;
  };

  const std::string& slice_of(SegmentId segment, const std::shared_ptr<const Campus>& campus);
  bool is_running(JournalId journal, const Ledger& ledger, const TroubleBoard& board,
                  const IsAttended& is_attended, Micros now) const;

  Micros opened_at_;
  std::map<JournalId, Heard> heard_;  // Only of journals that the ledger knows.
  std::unique_ptr<Slices> slices_;
};

}  // namespace grove
