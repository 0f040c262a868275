#include "protocol/ledger/lease_table.h"

#include "base/assert.h"

namespace grove {
namespace {

// Neighbouring sensors with one holder.
struct StoredHolding {
  SensorId sensors = 0;
  bool was_leased = false;
  std::uint64_t token = 0;  // The holder is forgotten unless a lease with this token has the sensors.

  GROVE_FIELDS(sensors, was_leased, token)
};

constexpr std::size_t prefetch_distance = 8;

void prefetch(const Lease& lease) {
  constexpr std::size_t line_bytes = 64;
  const auto bytes = std::as_bytes(std::span(&lease, 1));
  for (std::size_t offset = 0; offset < bytes.size(); offset += line_bytes)
    __builtin_prefetch(&bytes[offset]);
}

}  // namespace

LeaseTable::LeaseTable(const LeaseTable& other)
    : active_(other.active_),
      off_track_(other.off_track_),
      ended_(other.ended_),
      slots_(other.slots_),
      unused_slots_(other.unused_slots_),
      slot_by_token_(other.slot_by_token_),
      holders_(other.holders_),
      change_count_(other.change_count_) {
  for (ByToken* const shelf : {&active_, &off_track_, &ended_}) {
    for (auto& [token, lease] : *shelf) slots_[slot_of(token)].lease = &lease;
  }
}

Lease* LeaseTable::edit(std::uint64_t token) {
  Entry& entry = slots_[slot_of(token)];
  if (entry.lease != nullptr) entry.version = ++change_count_;
  return entry.lease;
}

Lease& LeaseTable::add(Lease lease) {
  if (unused_slots_.empty()) {
    unused_slots_.push_back(static_cast<Slot>(slots_.size()));
    slots_.emplace_back();
  }
  const std::uint64_t token = lease.token;
  const bool is_new = slot_by_token_.emplace(token, unused_slots_.back()).second;
  GROVE_ASSERT(is_new);
  ByToken& shelf = shelf_for(lease);
  Lease& stored = shelf.emplace(token, std::move(lease)).first->second;
  slots_[unused_slots_.back()] = {.lease = &stored, .has_track = stored.has_track()};
  unused_slots_.pop_back();
  return *edit(token);
}

LeaseTable::ByToken::node_type LeaseTable::extract(std::uint64_t token) {
  return (active_.contains(token)      ? active_
          : off_track_.contains(token) ? off_track_
                                       : ended_)
      .extract(token);
}

void LeaseTable::file_anew(const Lease& lease) {
  shelf_for(lease).insert(extract(lease.token));
  slots_[slot_of(lease.token)].has_track = lease.has_track();
}

void LeaseTable::erase(std::uint64_t token) {
  const Slot slot = slot_of(token);
  edit(token)->sensors.for_each([&](SensorId id) {
    if (holder_of(id) == slot) holders_.set(id, forgotten);
  });
  extract(token);
  slots_[slot] = {.version = slots_[slot].version};
  slot_by_token_.erase(token);
  unused_slots_.push_back(slot);
}

void LeaseTable::set_holder(SensorId sensor, const Lease& lease) {
  holders_.grow(lease.sensors.end_id(), nobody);
  holders_.set(sensor, slot_of(lease.token));
}

void LeaseTable::save(ByteWriter& out) const {
  // Knowing the addresses ahead lets the processor fetch several leases at once.
  std::vector<std::pair<std::uint64_t, Slot>> in_order(slot_by_token_.begin(), slot_by_token_.end());
  std::ranges::sort(in_order);
  std::vector<std::uint64_t> tokens(slots_.size());
  out.number(in_order.size());
  for (std::size_t index = 0; index < in_order.size(); ++index) {
    if (index + prefetch_distance < in_order.size())
      prefetch(*at(in_order[index + prefetch_distance].second));
    const auto [token, slot] = in_order[index];
    tokens[slot] = token;
    encode(out, *at(slot));
  }
  std::vector<StoredHolding> holdings;
  holders_.for_each_run({0, holders_.size()}, [&](SensorRange run, Slot slot) {
    holdings.push_back({run.end - run.first, slot != nobody, tokens[slot]});
  });
  encode(out, holdings);
}

void LeaseTable::load(ByteReader& in, SensorId sensor_count) {
  for (std::size_t left = in.count(); left > 0; --left) {
    auto lease = decoded<Lease>(in);
    require_format(find(lease.token) == nullptr, "a checkpoint has a lease twice");
    add(std::move(lease));
  }
  for (const StoredHolding& holding : decoded<std::vector<StoredHolding>>(in)) {
    require_format(holding.sensors > 0 && holding.sensors <= sensor_count - holders_.size(),
                   "a checkpoint has a holder outside its campus");
    const SensorRange run{holders_.size(), holders_.size() + holding.sensors};
    const Lease* const lease = holding.token != 0 ? find(holding.token) : nullptr;
    const bool is_known = lease != nullptr && lease->sensors.contains(run);
    holders_.grow(run.end, !holding.was_leased ? nobody : is_known ? slot_of(holding.token) : forgotten);
  }
}

}  // namespace grove
