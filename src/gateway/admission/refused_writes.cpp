#include "gateway/admission/refused_writes.h"

#include "gateway/admission/sealer.h"

namespace grove::gateway {
namespace {

// A writer's first retry follows no back-off yet, and comes with its next flush at the latest.
constexpr Micros first_retry = Sealer::flush_patience;

}  // namespace

Micros RefusedWrites::oldest_time() const {
  Micros oldest = never;
  for (const auto& [key, wait] : writes_) oldest = std::min(oldest, key.second);
  return oldest;
}

void RefusedWrites::note_refused(const Batch& batch,
                                 const std::function<bool(const Batch::Offer&)>& can_count) {
  std::vector<bool> is_untimed(batch.offers.size());
  for (const std::size_t place : batch.untimed_offers()) is_untimed[place] = true;
  const Batch::Offer* oldest = nullptr;
  std::pair<bool, Micros> least_rank{true, never};
  for (std::size_t place = 0; place < batch.offers.size(); ++place) {
    const Batch::Offer& offer = batch.offers[place];
    if (is_untimed[place] || offer.unix_time < 0) continue;
    if (const std::pair rank{can_count && !can_count(offer), offer.unix_time}; rank < least_rank) {
      least_rank = rank;
      oldest = &offer;
    }
  }
  if (oldest != nullptr) add({batch.table().sensors()[oldest->sensor].name, oldest->unix_time}, {});
}

void RefusedWrites::add(Key key, Wait wait) {
  if (writes_.size() >= max_writes && !writes_.contains(key)) {
    // The writes without a sensor come first, and the oldest of them then stands for this one too.
    if (const auto first = writes_.begin(); first->first.first.empty()) {
      key.second = std::min(key.second, first->first.second);
      wait.age = first->second.age;
      writes_.erase(first);
    }
    key.first.clear();
    wait = {.age = wait.age};
  }
  const auto [known, is_new] = writes_.try_emplace(std::move(key), wait);
  Wait& own = known->second;
  if (is_new || !own.was_retried || own.length != back_off) ++version_;
  if (!is_new) own = {.was_retried = true, .age = own.age};
}

void RefusedWrites::add_all(const RefusedWrites& others, const IsSettled& is_settled) {
  for (auto [key, wait] : others.writes_) {
    // Its retry has probably been taken already, by way of another host.
    if (!wait.was_retried && is_settled && is_settled(key.first, key.second)) wait.length = first_retry;
    add(key, wait);
  }
}

void RefusedWrites::note_taken(const Batch& batch, Micros lateness, const IsSettled& is_settled) {
  if (writes_.empty()) return;
  // The rest of the writer's buffer follows at once.
  const Micros time_for_rest = std::min(lateness, Sealer::flush_patience);
  std::map<Slot, std::vector<Micros>> times;
  for (const Batch::Offer& offer : batch.offers) times[offer.sensor].push_back(offer.unix_time);
  for (auto& [sensor, own_times] : times) {
    const std::string& name = batch.table().sensors()[sensor].name;
    std::ranges::sort(own_times);
    for (auto each = writes_.lower_bound({name, 0}); each != writes_.end() && each->first.first == name;
         ++each) {
      const Micros time = each->first.second;
      Wait& wait = each->second;
      if (std::ranges::binary_search(own_times, time)) {
        shorten(wait, time_for_rest);
      } else if (!wait.was_retried) {
        // It has gone on to other readings. If it retries at all, it has not begun to back off.
        shorten(wait, std::max(lateness, first_retry - wait.waited));
      } else if (wait.length == back_off && is_settled(name, time)) {
        shorten(wait, std::max(lateness, first_retry));
      }
    }
  }
}

void RefusedWrites::note_departures(const HasLeft& has_left, Micros lateness) {
  for (auto& [key, wait] : writes_) {
    if (wait.waited >= first_retry && !key.first.empty() && has_left(key.first, key.second))
      shorten(wait, lateness);
  }
}

void RefusedWrites::shorten(Wait& wait, Micros time_left) {
  if (wait.waited + time_left >= wait.length) return;
  wait.length = time_left;
  wait.waited = 0;
  ++version_;
}

void RefusedWrites::note_service(Micros time, Micros longest) {
  for (auto& [key, wait] : writes_) {
    wait.waited += time;
    wait.age += time;
  }
  const auto has_ended = [&](const auto& each) {
    return each.second.waited >= each.second.length || each.second.age >= std::max(longest, back_off);
  };
  if (std::erase_if(writes_, has_ended) > 0) ++version_;
}

Bytes RefusedWrites::save() const {
  Bytes bytes;
  ByteWriter out(bytes);
  for (const auto& [key, wait] : writes_)
    encode_all(out, key.first, key.second, wait.length, wait.was_retried);
  return bytes;
}

RefusedWrites RefusedWrites::load(ByteView bytes) {
  RefusedWrites loaded;
  for (ByteReader in(bytes); !in.done();) {
    Key key;
    Wait wait;
    decode_all(in, key.first, key.second, wait.length, wait.was_retried);
    require_format(key.second >= 0 && wait.length >= 0 && wait.length <= back_off, "a wait is out of range");
    loaded.add(std::move(key), wait);
  }
  return loaded;
}

}  // namespace grove::gateway
