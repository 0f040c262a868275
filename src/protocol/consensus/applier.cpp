#include "protocol/consensus/applier.h"

namespace grove {
namespace {

constexpr std::size_t batch_bytes = std::size_t{1} << 20;
constexpr std::size_t min_log_bytes_per_checkpoint_byte = 16;

}  // namespace

void Applier::restore(const Checkpoint& checkpoint) try {
  applied_ = checkpointed_ = checkpoint.position;
  *checkpoint_bytes_ = checkpoint.state.size();
  applied_since_checkpoint_bytes_ = 0;
  application_.restore(checkpoint.position.index, checkpoint.state);
} catch (const MalformedInput& error) {
  // The transport would only drop the connection, and the replica would go on with half of the state.
  throw UserError("the checkpoint at entry " + std::to_string(checkpoint.position.index) +
                  " cannot be read: " + error.what());
}

bool Applier::apply_through(LogIndex index) {
  if (checkpoint_requested_ && !checkpoint_if_due()) return true;
  if (applied_.index >= index || !can_apply()) return false;
  const std::vector<StoredEntry> entries = storage_.read(applied_.index + 1, batch_bytes);
  stuck_at_ = entries.empty() ? std::optional(applied_.index) : std::nullopt;
  for (const StoredEntry& entry : entries) {
    if (applied_.index == index) break;
    if (!can_apply()) return false;
    if (!entry.content->empty()) {
      if (!checkpoint_if_due() || !application_.has_time_left()) return true;
      if (!application_.is_ready_for(*entry.content)) return can_apply();
      application_.apply(applied_.index + 1, *entry.content);
    }
    applied_ = {entry.term, applied_.index + 1};
    applied_since_checkpoint_bytes_ += entry.weight_bytes();
    if (checkpoint_requested_ && !checkpoint_if_due()) return true;
  }
  return !entries.empty() && applied_.index < index;
}

bool Applier::checkpoint_if_due() {
  const std::size_t interval_bytes =
      std::max(policy_.interval_bytes, min_log_bytes_per_checkpoint_byte * checkpoint_bytes_->load());
  if (!checkpoint_requested_ && applied_since_checkpoint_bytes_ < interval_bytes) return true;
  if (applied_ == checkpointed_) return true;
  if (!application_.has_time_left()) return false;
  checkpointed_ = applied_;
  applied_since_checkpoint_bytes_ = 0;
  checkpoint_requested_ = false;
  storage_.save_draft(applied_, [finish = application_.draft_checkpoint(), bytes = checkpoint_bytes_] {
    Bytes state = finish();
    *bytes = state.size();
    return state;
  });
  return true;
}

}  // namespace grove
