#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <vector>

#include "protocol/ledger/lease.h"
#include "protocol/ledger/run_table.h"

namespace grove {

// Stores the leases, and finds one in constant time by its token or by a sensor. A reference to a lease stays
// valid until that lease is erased.
class LeaseTable {
 public:
  using ByToken = std::map<std::uint64_t, Lease>;
  // A small number that a lease keeps until it is erased. Replicas may differ in it, so it decides nothing.
  using Slot = std::uint32_t;
  // Two slots never have a lease. They stand for the holder of a sensor that has had none, and for one that
  // has been erased.
  static constexpr Slot nobody = 0;
  static constexpr Slot forgotten = 1;

  LeaseTable() = default;
  LeaseTable(const LeaseTable& other);
  LeaseTable(LeaseTable&&) = default;
  LeaseTable& operator=(const LeaseTable& other) { return *this = LeaseTable(other); }
  LeaseTable& operator=(LeaseTable&&) = default;
  ~LeaseTable() = default;

  // Those that have a track.
  const ByToken& active() const { return active_; }
  // Gateways' leases that wait for their track, or have sent all their rows.
  const ByToken& off_track() const { return off_track_; }
  const ByToken& ended() const { return ended_; }

  // These give null if there is none.
  const Lease* find(std::uint64_t token) const { return slots_[slot_of(token)].lease; }
  const Lease* at(Slot slot) const { return slots_[slot].lease; }
  // The only way to change a lease, since it raises its version.
  Lease* edit(std::uint64_t token);
  // While this stays the same, so does the lease in the slot.
  std::uint64_t version_of(Slot slot) const { return slots_[slot].version; }

  // It rises with the version of any slot.
  std::uint64_t change_count() const { return change_count_; }
  // Calls visit(const Lease&, Slot) for each that has a track, in no particular order. With thousands of
  // leases it is several times as quick as a walk over active(), whose every step waits for memory.
  template <class Visit>
  void for_each_active(Visit visit) const {
    for (Slot slot = 0; slot < slots_.size(); ++slot) {
      if (slots_[slot].has_track) visit(*slots_[slot].lease, slot);
    }
  }
  std::size_t slot_count() const { return slots_.size(); }

  // Its token must be new.
  Lease& add(Lease lease);
  // Call it once a lease has ended or begun, or has got or left its track.
  void file_anew(const Lease& lease);
  // Its sensors' holder is `forgotten` from then on, even if the token is used again.
  void erase(std::uint64_t token);

  // The lease that last claimed the sensor. It always has that sensor.
  Slot holder_of(SensorId sensor) const { return sensor < holders_.size() ? holders_[sensor] : nobody; }
  // The first sensor after this one that may have another holder, or `limit` if that comes first.
  SensorId end_of_holding(SensorId sensor, SensorId limit) const {
    return sensor < holders_.size() ? holders_.run_end(sensor, std::min(limit, holders_.size())) : limit;
  }
  void set_holder(SensorId sensor, const Lease& lease);

  void save(ByteWriter& out) const;
  void load(ByteReader& in, SensorId sensor_count);

 private:
  struct Entry {
    Lease* lease = nullptr;
    std::uint64_t version = 0;
    bool has_track = false;
  };

  Slot slot_of(std::uint64_t token) const {
    const auto found = slot_by_token_.find(token);
    return found == slot_by_token_.end() ? nobody : found->second;
  }
  ByToken& shelf_for(const Lease& lease) {
    return lease.has_track() ? active_ : lease.binds() ? off_track_ : ended_;
  }
  ByToken::node_type extract(std::uint64_t token);

  // Leases move between these by node, so that their addresses stay the same.
  ByToken active_;
  ByToken off_track_;
  ByToken ended_;
  std::vector<Entry> slots_ = std::vector<Entry>(forgotten + 1);
  std::vector<Slot> unused_slots_;
  absl::flat_hash_map<std::uint64_t, Slot> slot_by_token_;
  RunTable<Slot> holders_;
  std::uint64_t change_count_ = 0;
};

}  // namespace grove
