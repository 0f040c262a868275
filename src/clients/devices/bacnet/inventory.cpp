#include "clients/devices/bacnet/inventory.h"

#include <fmt/format.h>

#include "clients/devices/bacnet/engineering_units.h"

namespace grove::bacnet {
namespace {

using enum PropertyId;

constexpr std::size_t properties_together = 100;
constexpr int max_silences = 2;

bool is_unread(const PropertyValue& value) { return value.failure && !value.failure->is_unknown_property(); }

}  // namespace

Inventory::Inventory(Client& client, FoundDevice& device, InstanceRange range, std::function<void()> done)
    : device_(device),
      range_(range),
      done_(std::move(done)),
      reader_(client, device.address, default_timeout) {
  if (device.instance == ObjectId::any_instance) {
    read({{ObjectId::of_device(device.instance), object_identifier}}, &Inventory::take_instance);
  } else {
    read_heading();
  }
}

void Inventory::read(std::vector<Property> properties, void (Inventory::*take)(const Values&)) {
  auto on_values = [this, properties, take](const std::optional<Values>& values) {
    silences_ = values ? 0 : silences_ + 1;
    if (values) return (this->*take)(*values);
    silences_ < max_silences ? read(properties, take) : fail("it does not answer");
  };
  reader_.read(std::move(properties), std::move(on_values));
}

void Inventory::take_instance(const Values& values) {
  const auto* const id = std::get_if<ObjectId>(&values[0].datum);
  if (id == nullptr || id->instance == ObjectId::any_instance) return fail("it does not tell its number");
  device_.instance = id->instance;
  id->instance<range_.lowest || id->instance> range_.highest ? finish() : read_heading();
}

void Inventory::read_heading() {
  const ObjectId self = ObjectId::of_device(device_.instance);
  read({{self, object_name}, {self, object_list, 0}, {self, max_apdu_length}}, &Inventory::take_heading);
}

void Inventory::take_heading(const Values& values) {
  if (const auto* const name = std::get_if<std::string>(&values[0].datum)) device_.name = *name;
  const auto* const count = std::get_if<std::uint64_t>(&values[1].datum);
  if (count == nullptr) return fail("it does not tell how many objects it has");
  if (is_unread(values[0])) return fail("its name cannot be read: " + describe(*values[0].failure));
  if (*count > max_objects)
    return fail(fmt::format("it has {} objects, and the limit is {}", *count, max_objects));
  entry_count_ = *count;
  read_entries();
}

void Inventory::read_entries() {
  std::vector<Property> entries;
  while (next_entry_ <= entry_count_ && entries.size() < properties_together)
    entries.push_back({ObjectId::of_device(device_.instance), object_list, next_entry_++});
  entries.empty() ? read_details() : read(std::move(entries), &Inventory::take_entries);
}

void Inventory::take_entries(const Values& values) {
  for (const PropertyValue& entry : values) {
    const auto* const id = std::get_if<ObjectId>(&entry.datum);
    if (id == nullptr) {
      device_.trouble = "a part of its list of objects cannot be read";
    } else if (id->kind() != ObjectId::Kind::other && id->instance != ObjectId::any_instance) {
      undescribed_.insert(*id);
    }
  }
  read_entries();
}

void Inventory::read_details() {
  std::vector<Property> details;
  while (!undescribed_.empty() && details.size() < properties_together) {
    const ObjectId id = undescribed_.extract(undescribed_.begin()).value();
    details.push_back({id, object_name});
    if (id.kind() == ObjectId::Kind::analog) details.push_back({id, units});
  }
  details.empty() ? finish() : read(std::move(details), &Inventory::take_details);
}

void Inventory::take_details(const Values& values) {
  for (const auto& [property, datum, failure, asked_at] : values) {
    if (property.id == object_name) {
      const auto* const name = std::get_if<std::string>(&datum);
      device_.objects.push_back({property.object, name != nullptr ? *name : ""});
    } else if (const auto* const code = std::get_if<Enumerated>(&datum)) {
      device_.objects.back().unit = unit_of(code->number);
    }
  }
  // Such a point would get another sensor's name, or another metric.
  for (const PropertyValue& value : values) {
    if (!is_unread(value)) continue;
    const auto same = std::ranges::equal_range(device_.objects, value.property.object, {}, &FoundObject::id);
    device_.objects.erase(same.begin(), same.end());
    device_.trouble = fmt::format("the names or units of some, such as {}, cannot be read: {}",
                                  spelling_of(value.property.object), describe(*value.failure));
  }
  read_details();
}

void Inventory::fail(std::string trouble) {
  device_.trouble = std::move(trouble);
  finish();
}

}  // namespace grove::bacnet
