#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "protocol/wire/messages.h"

namespace grove::gateway {

// What a host and the leader tell each other about the campus, through the relays. It does no I/O.
//
// - The host says which version its inputs use, so that `grove apply` can wait for it.
// - It asks whether that is the newest, so that a name is called unknown only if it really was.
// - If the API is out of reach, it fetches the newest version, a segment and a piece at a time.
class CampusEnquiry {
 public:
  struct Question {
    std::uint64_t number = 0;
    // The segment whose slice it asks for, and from which byte on. Otherwise it may go through any segment.
    std::optional<std::pair<SegmentId, std::uint64_t>> piece;
  };

  std::uint32_t version_in_use() const { return version_in_use_; }
  // Call it when the inputs get another version, and when the host becomes the primary.
  void note_version_in_use(std::uint32_t version, Micros now);
  // A message with an unknown name has come at that time, so checked_at() must get past it.
  void check_after(Micros time) { wanted_after_ = std::max(wanted_after_, time); }
  // At this time the collector had no newer campus than the one in use.
  Micros checked_at() const { return checked_at_; }
  // Begins to fetch the slices of these segments, unless it is doing so. A version that it has brought
  // before, and that the host could not follow, would only load the links again.
  void fetch(std::uint32_t version, std::set<SegmentId> segments);

  // Call it several times a second. True if there is a new question.
  bool review(Micros now);
  const std::optional<Question>& question() const { return question_; }
  Micros unanswered_since() const { return question_ ? asked_at_ : never; }
  // Returns the coded slices of one version, once they are all there.
  std::vector<std::string> hear(const CampusReply& reply);

 private:
  std::vector<std::string> add_piece(SegmentId segment, const CampusReply& reply);

  std::uint32_t version_in_use_ = 0;
  Micros tells_until_ = 0;
  Micros wanted_after_ = -never;
  Micros checked_at_ = -never;

  std::optional<Question> question_;
  std::uint64_t last_number_ = 0;
  Micros asked_at_ = -never;
  std::uint32_t asked_version_ = 0;  // The one that was in use then.
  bool is_due_ = false;

  std::uint32_t brought_version_ = 0;
  // These are of the fetch that is under way.
  std::set<SegmentId> lacking_;
  std::map<SegmentId, std::string> slices_;
  std::uint32_t fetched_version_ = 0;
};

}  // namespace grove::gateway
