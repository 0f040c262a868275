#include "gateway/admission/recent_readings.h"

#include <numeric>
#include <utility>

namespace grove::gateway {
namespace {

// A reading's own digest takes several times its room in the spool. Past 50,000 a second and a burst of four
// seconds' worth, they stay in memory, and after a restart only the batch's is left.
constexpr Micros cost_of_storing = second / RecentReadings::kept_readings;
constexpr Micros burst = 4 * second;

constexpr std::size_t bytes_around_a_note = 48;
constexpr std::size_t slack_bytes = 64 << 10;

}  // namespace

void RecentReadings::restore(std::span<const Bytes> notes) {
  *this = {};
  for (const Bytes& note : notes) {
    ByteReader in(note);
    if (!in.done()) batches_.add_stored(in.blob());
    readings_.add_stored(in.rest());
    noted_bytes_ += note.size() + bytes_around_a_note;
  }
}

std::vector<bool> RecentReadings::prove(std::span<const std::uint64_t> digests) {
  if (digests.empty()) return {};
  const std::uint64_t sum = std::reduce(digests.begin(), digests.end());
  // A held value may be accepted again.
  const bool is_whole = batches_.contains(sum) || batches_.contains(sum + batch_);
  std::vector<bool> proofs;
  for (const std::uint64_t digest : digests) {
    proofs.push_back(is_whole || readings_.contains(digest));
    // The answer to this batch may be lost too.
    if (proofs.back()) batch_ += digest;
  }
  return proofs;
}

std::optional<InputNote> RecentReadings::end_batch(Micros now) {
  if (batch_ == 0) return std::nullopt;
  batches_.add(std::exchange(batch_, 0));
  batches_.age(now);
  std::size_t count = readings_.age(now);
  const Micros paid_at = std::max(stored_until_, now) + static_cast<Micros>(count) * cost_of_storing;
  if (paid_at <= now + burst) {
    stored_until_ = paid_at;
  } else {
    count = 0;
  }
  const std::size_t kept_bytes = (batches_.size() + readings_.size()) * DigestWindow::digest_bytes;
  InputNote note{note_key, /*replaces=*/noted_bytes_ > 2 * kept_bytes + slack_bytes};
  ByteWriter out(note.bytes);
  out.blob(batches_.stored_form(note.replaces ? batches_.size() : 1));
  out.raw(readings_.stored_form(note.replaces ? readings_.size() : count));
  noted_bytes_ = (note.replaces ? 0 : noted_bytes_) + note.bytes.size() + bytes_around_a_note;
  return note;
}

}  // namespace grove::gateway
