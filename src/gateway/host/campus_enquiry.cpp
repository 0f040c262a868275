#include "gateway/host/campus_enquiry.h"

#include <utility>

namespace grove::gateway {
namespace {

// Many devices send an unknown field all the time, and thousands of gateways ask one leader.
constexpr Micros asking_gap = 2 * second;
// A new leader knows nothing of what its predecessor was told, so a version is told for as long as
// `grove apply` may wait for it.
constexpr Micros telling_time = 20 * second;
// A fetch is given up if a segment's relays are silent for so long, so that other questions get their turn.
constexpr Micros piece_patience = 10 * second;
// No campus is larger, so this only bounds what a faulty answer can cost.
constexpr std::size_t max_slice_bytes = std::size_t{1} << 30;

}  // namespace

void CampusEnquiry::note_version_in_use(std::uint32_t version, Micros now) {
  version_in_use_ = version;
  tells_until_ = now + telling_time;
  is_due_ = true;
  if (version < fetched_version_) return;
  lacking_.clear();
  slices_.clear();
}

void CampusEnquiry::fetch(std::uint32_t version, std::set<SegmentId> segments) {
  if (!lacking_.empty() || version == brought_version_) return;
  lacking_ = std::move(segments);
  slices_.clear();
  fetched_version_ = 0;
  is_due_ = true;
}

bool CampusEnquiry::review(Micros now) {
  if (question_ && question_->piece && now >= asked_at_ + piece_patience) {
    lacking_.clear();
    is_due_ = true;
  }
  const bool has_reason = now < tells_until_ || wanted_after_ >= checked_at_;
  if (!std::exchange(is_due_, false) &&
      (version_in_use_ == 0 || question_ || !has_reason || now < asked_at_ + asking_gap))
    return false;
  question_ = {++last_number_};
  if (!lacking_.empty()) question_->piece = {*lacking_.begin(), slices_[*lacking_.begin()].size()};
  asked_at_ = now;
  asked_version_ = version_in_use_;
  return true;
}

std::vector<std::string> CampusEnquiry::hear(const CampusReply& reply) {
  if (!question_ || reply.number != question_->number) return {};
  const auto piece = std::exchange(question_, std::nullopt)->piece;
  if (reply.version <= asked_version_) checked_at_ = asked_at_;
  return piece && lacking_.contains(piece->first) ? add_piece(piece->first, reply)
                                                  : std::vector<std::string>();
}

std::vector<std::string> CampusEnquiry::add_piece(SegmentId segment, const CampusReply& reply) {
  is_due_ = true;
  // All pieces must be of one version, so a further edit makes it begin again.
  if (const std::uint32_t before = std::exchange(fetched_version_, reply.version);
      before != 0 && before != reply.version) {
    for (const auto& [each, slice] : std::exchange(slices_, {})) lacking_.insert(each);
    return {};
  }
  if (reply.piece.empty() || reply.slice_bytes > max_slice_bytes) {
    lacking_.clear();
    return {};
  }
  slices_[segment] += reply.piece;
  if (slices_[segment].size() >= reply.slice_bytes) lacking_.erase(segment);
  std::vector<std::string> whole;
  if (!lacking_.empty()) return whole;
  brought_version_ = fetched_version_;
  for (auto& [each, slice] : std::exchange(slices_, {})) whole.push_back(std::move(slice));
  return whole;
}

}  // namespace grove::gateway
