#pragma once

#include <set>

#include "clients/devices/bacnet/property_reader.h"

namespace grove::bacnet {

struct FoundObject {
  ObjectId id;
  std::string name;  // Names and units are empty if the object has none.
  std::string unit;
};

struct FoundDevice {
  Address address;
  std::uint32_t instance = ObjectId::any_instance;
  std::string name;
  std::vector<FoundObject> objects;  // The analog, binary and multi-state ones, in order.
  std::string trouble;               // Why some may be missing.
};

// Lists one device's objects. The list is read entry by entry, since the whole seldom fits one message.
class Inventory {
 public:
  static constexpr std::uint64_t max_objects = 100'000;

  // Keeps the references, and fills in the device. That may have any_instance, and is left empty if its
  // number turns out to be outside the range. `done` may destroy this.
  Inventory(Client& client, FoundDevice& device, InstanceRange range, std::function<void()> done);

 private:
  using Values = std::vector<PropertyValue>;

  void read(std::vector<Property> properties, void (Inventory::*take)(const Values&));
  void take_instance(const Values& values);
  void read_heading();
  void take_heading(const Values& values);
  void read_entries();
  void take_entries(const Values& values);
  void read_details();
  void take_details(const Values& values);
  void fail(std::string trouble);
  void finish() { std::exchange(done_, {})(); }

  FoundDevice& device_;
  const InstanceRange range_;
  std::function<void()> done_;
  PropertyReader reader_;
  std::uint32_t entry_count_ = 0;
  std::uint32_t next_entry_ = 1;
  std::set<ObjectId> undescribed_;
  int silences_ = 0;  // In a row.
};

}  // namespace grove::bacnet
