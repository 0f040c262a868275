#include "gateway/admission/unanswered_writes.h"

#include <isa-l/crc64.h>

#include "base/codec.h"

namespace grove::gateway {
namespace {

constexpr Micros sweep_period = 10 * second;
// Notes are merged into one when they have this many keys more than twice those that count.
constexpr std::size_t note_slack = 16'384;

// A key is a digest of its sensor, and then one of its value. Their 56 bits take 8 bytes in a note.
constexpr int digest_bits = 28;
constexpr std::uint64_t value_mask = (std::uint64_t{1} << digest_bits) - 1;

std::uint64_t for_any_value(std::uint64_t key) { return key & ~value_mask; }
std::uint64_t for_next_write(std::uint64_t key) {
  return for_any_value(key) | std::uint64_t{1} << 2 * digest_bits;
}

bool has_run_out(std::uint64_t key, Micros since, Micros now) {
  return key == for_any_value(key) && now - since >= UnansweredWrites::retry_time;
}

}  // namespace

UnansweredWrites::Key UnansweredWrites::key_of(std::string_view sensor, std::uint64_t digest) {
  const Key of_name = crc64_ecma_refl(0, as_bytes(sensor).data(), sensor.size());
  const Key of_value =
      crc64_ecma_refl(of_name, reinterpret_cast<const std::uint8_t*>(&digest), sizeof digest);
  return (of_name & value_mask) << digest_bits | std::max<Key>(of_value & value_mask, 1);
}

void UnansweredWrites::restore(std::span<const Bytes> notes, Micros now) {
  for (const Bytes& note : notes) {
    if (note.empty()) continue;  // It has been cleared.
    ByteReader in(note);
    const auto added = decoded<std::vector<Key>>(in);
    const auto removed = decoded<std::vector<Key>>(in);
    for (const Key key : added) {
      if (key == for_next_write(key)) {
        unknown_.insert(key);
      } else {
        lost_.emplace(key, now);
      }
    }
    for (const Key key : removed) {
      if (unknown_.erase(key) == 0) lost_.extract(key);
    }
    noted_count_ += added.size() + removed.size();
  }
  key_count_ = lost_.size() + unknown_.size();
}

bool UnansweredWrites::awaits_answer(std::span<const Key> keys, Micros came_at) const {
  absl::flat_hash_set<Ticket> asked;
  return std::ranges::any_of(keys, [&](Key key) {
    const auto latest = latest_.find(key);
    return latest != latest_.end() && asked.insert(latest->second).second &&
           !open_.at(latest->second).has_answer_arrived(came_at);
  });
}

void UnansweredWrites::doubt_next_write(Key key) {
  if (unknown_.insert(for_next_write(key)).second) added_.push_back(for_next_write(key));
}

void UnansweredWrites::take_for_lost(std::span<const Key> keys, Micros now) {
  if (unknown_.empty()) return;
  for (const Key key : keys) {
    if (!unknown_.contains(for_next_write(key)) || lost_.contains(key)) continue;
    lost_.emplace(key, now);
    added_.push_back(key);
  }
  for (const Key key : keys) {
    if (unknown_.erase(for_next_write(key)) == 0) continue;
    removed_.push_back(for_next_write(key));
    // Its writer may have more to retry.
    if (lost_.extract(for_any_value(key)).empty()) added_.push_back(for_any_value(key));
    lost_.emplace(for_any_value(key), now);
  }
}

void UnansweredWrites::forget_old(Micros now) {
  if (now < next_sweep_) return;
  next_sweep_ = now + sweep_period;
  // A writer that goes on to other values, and still reads no answer, does not retry.
  const auto is_given_up = [&](Key key, Micros since) {
    const auto last = last_unread_.find(for_any_value(key));
    const auto own = last_unread_.find(key);
    return last != last_unread_.end() && last->second - since >= retry_time &&
           (own == last_unread_.end() || own->second < last->second);
  };
  const bool is_full = lost_.size() >= max_readings;
  std::erase_if(lost_, [&](const auto& lost) {
    const auto [key, since] = lost;
    if (!has_run_out(key, since, now) && !is_given_up(key, since)) {
      if (!is_full || now - since < retry_time) return false;
      doubt_next_write(key);
    }
    removed_.push_back(key);
    return true;
  });
  last_unread_.clear();
}

std::optional<UnansweredWrites::Begun> UnansweredWrites::begin(std::span<const Key> keys,
                                                               HasArrived has_answer_arrived, Micros came_at,
                                                               Micros now) {
  forget_old(now);
  // Retries make room.
  const auto is_lost = [&](Key key) { return lost_.contains(key); };
  if ((lost_.size() >= max_readings && !std::ranges::all_of(keys, is_lost)) || awaits_answer(keys, came_at))
    return std::nullopt;
  take_for_lost(keys, now);
  Begun begun{next_ticket_++};
  Write& write = open_[begun.ticket] = {std::move(has_answer_arrived), came_at, {keys.begin(), keys.end()}};
  absl::flat_hash_set<Key> retried;
  for (const Key key : keys) {
    latest_[key] = begun.ticket;
    if (const auto lost = lost_.extract(key)) {
      write.retried.emplace_back(key, lost.mapped());
      retried.insert(key);
      begun.novelties.push_back(Novelty::doubtful);
    } else {
      const bool is_in_doubt = retried.contains(key) || is_lost(for_any_value(key));
      begun.novelties.push_back(is_in_doubt ? Novelty::doubtful : Novelty::fresh);
    }
  }
  return begun;
}

void UnansweredWrites::note_stored(Ticket ticket, std::vector<Key> keys) {
  added_.insert(added_.end(), keys.begin(), keys.end());
  open_.at(ticket).stored = std::move(keys);
}

void UnansweredWrites::end(Ticket ticket, Fate fate, Micros now) {
  const Write write = std::move(open_.extract(ticket).mapped());
  for (const Key key : write.keys) {
    if (const auto latest = latest_.find(key); latest != latest_.end() && latest->second == ticket)
      latest_.erase(latest);
    if (fate == Fate::unknown) {
      last_unread_[key] = write.came_at;
      last_unread_[for_any_value(key)] = write.came_at;
    }
  }
  const auto settle = [&](Key key, Micros since) {
    if (fate == Fate::answered) return removed_.push_back(key);
    lost_.emplace(key, since);
  };
  for (const Key key : write.stored) settle(key, now);
  for (const auto& [key, since] : write.retried) settle(key, since);
}

std::vector<UnansweredWrites::Key> UnansweredWrites::keys_in_doubt(Micros now) const {
  std::vector<Key> keys(unknown_.begin(), unknown_.end());
  std::ranges::sort(keys);
  for (const auto& [key, since] : lost_) {
    if (!has_run_out(key, since, now)) keys.push_back(key);
  }
  for (const auto& [ticket, write] : open_) {
    keys.insert(keys.end(), write.stored.begin(), write.stored.end());
    for (const auto& [key, since] : write.retried) keys.push_back(key);
  }
  return keys;
}

UnansweredDigests UnansweredWrites::digests_of(const std::map<SensorId, std::string_view>& sensors,
                                               Micros now) const {
  if (sensors.empty()) return {};
  absl::flat_hash_map<Key, std::set<std::uint32_t>> by_sensor;
  for (const Key key : keys_in_doubt(now)) {
    std::set<std::uint32_t>& own = by_sensor[for_next_write(key)];
    if (key != for_next_write(key)) own.insert(key & value_mask);
  }
  UnansweredDigests digests;
  for (const auto& [id, name] : sensors) {
    const auto found = by_sensor.find(for_next_write(key_of(name, 0)));
    if (found == by_sensor.end()) continue;
    const std::size_t most = unknown_.contains(found->first) ? 0 : max_unanswered_digests;
    digests[id] = found->second.size() <= most ? found->second : std::set<std::uint32_t>{0};
  }
  return digests;
}

void UnansweredWrites::inherit(std::string_view sensor, const std::set<std::uint32_t>& digests, Micros now) {
  for (const std::uint32_t digest : digests) {
    const Key key = for_any_value(key_of(sensor, 0)) | (digest & value_mask);
    if (lost_.contains(key)) continue;
    lost_.emplace(key, now);
    added_.push_back(key);
  }
  if (digests.contains(0)) doubt_next_write(sensor);
}

std::optional<UnansweredWrites::Note> UnansweredWrites::take_note() {
  if (added_.empty() && removed_.empty()) return std::nullopt;
  key_count_ = key_count_ + added_.size() - removed_.size();
  noted_count_ += added_.size() + removed_.size();
  Note note{.replaces = noted_count_ > 2 * key_count_ + note_slack || key_count_ == 0};
  if (note.replaces) {
    added_ = keys_in_doubt(0);
    removed_.clear();
    noted_count_ = key_count_;
  }
  ByteWriter out(note.bytes);
  encode(out, std::exchange(added_, {}));
  encode(out, std::exchange(removed_, {}));
  return note;
}

}  // namespace grove::gateway
