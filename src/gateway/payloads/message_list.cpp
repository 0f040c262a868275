#include "gateway/payloads/message_list.h"

#include <absl/container/flat_hash_set.h>
#include <fmt/format.h>

#include <span>
#include <utility>

#include "model/campus/decimal.h"
#include "model/readings/quality.h"
#include "model/readings/recall.h"

namespace grove::gateway {
namespace {

constexpr std::size_t max_copied_fields = 100'000;

bool may_be_value(const Message::Field& field) {
  const bool is_number = field.text.find_first_of("-0123456789") == 0;
  return !field.is_tag && (is_number || truth_of(field.text)) && read_key(field.key).role == Role::none;
}

bool is_unit(const Message::Field& field) { return recall<find_unit>(field.text) != nullptr; }

bool has_value(const Message& message) {
  return std::ranges::any_of(message.fields, [](const Message::Field& field) {
    return (is_value_key(field.key) && (may_be_value(field) || !is_unit(field))) ||
           (field.object == 0 && may_be_value(field));
  });
}

bool is_missing_value(const Message::Field& field) {
  return field.object == 0 && field.text.empty() && read_key(field.key).role == Role::none &&
         !without_general_words(field.key).empty();
}

bool states_flaw(const Message::Field& field) {
  const Role role = read_key(field.key).role;
  return role == Role::quality || (is_status(role) && role != Role::valid && role != Role::state &&
                                   refusal_for(quality_of(field.text, role)));
}

bool may_describe_others(const Message& message) {
  const auto is_for_units = [](const auto& part) { return read_key(part.key).role == Role::unit; };
  if (has_value(message)) return false;
  return std::ranges::any_of(message.objects, is_for_units) ||
         std::ranges::any_of(message.fields, is_for_units) || std::ranges::any_of(message.fields, is_unit) ||
         (std::ranges::any_of(message.fields, states_flaw) && !is_missing_value(message.fields[0]));
}

// As an object of its own, so that one with a name is only about what has that name.
void add_as_tags(const Message& description, Message& message) {
  const auto shift = static_cast<std::uint32_t>(message.objects.size());
  for (const Message::Object& object : description.objects)
    message.objects.emplace_back(object).parent += shift;
  message.objects[shift].parent = 0;
  for (Message::Field field : description.fields) {
    field.object += shift;
    field.is_tag = true;
    message.fields.push_back(field);
  }
}

bool have_other_names(const Message& description, const Message& message) {
  const std::string_view name = description.objects[0].name;
  return !name.empty() && read_key(name).role == Role::none && !message.objects[0].name.empty() &&
         name != message.objects[0].name;
}

}  // namespace

void MessageList::clear() {
  // Else each place would keep room for the largest message that it has ever had.
  constexpr std::size_t max_kept_fields = 64;
  for (Message& message : std::span(messages_).first(std::exchange(count_, 0))) {
    if (message.fields.size() + message.objects.size() > max_kept_fields) message = {};
  }
}

void MessageList::add(const Message& message) {
  if (count_ == messages_.size()) messages_.emplace_back();
  messages_[count_++] = message;
}

// One that shares a field with the messages that have values is one of them, and merely lacks its value.
std::vector<const Message*> MessageList::find_descriptions() const {
  const std::span messages = std::span(messages_).first(count_);
  std::vector<const Message*> found;
  for (const Message& message : messages) {
    if (may_describe_others(message)) found.push_back(&message);
  }
  if (found.empty() || found.size() == count_) return {};
  absl::flat_hash_set<std::string_view> paths;
  absl::flat_hash_set<std::string_view> paths_of_values;
  for (const Message& message : messages) {
    if (std::ranges::binary_search(found, &message)) continue;
    for (const Message::Field& field : message.fields) {
      paths.insert(field.path);
      if (may_be_value(field)) paths_of_values.insert(field.path);
    }
  }
  std::erase_if(found, [&](const Message* message) {
    const auto is_unit_of_value = [&](const auto& field) {
      return paths_of_values.contains(field.path) && is_unit(field);
    };
    if (std::ranges::any_of(message->fields, is_unit_of_value)) return false;
    return std::ranges::any_of(message->fields, [&](const auto& field) {
      return paths.contains(field.path) &&
             (message->objects.size() == 1 || read_key(field.key).role != Role::time);
    });
  });
  return found;
}

void MessageList::inherit(Message& record, Base& base) {
  const auto find = [&](std::string_view key) {
    const auto found = std::ranges::find(record.fields, key, &Message::Field::path);
    return found == record.fields.end() ? nullptr : &*found;
  };
  if (const Message::Field* const unit = find("bu")) base.unit = unit->text;
  if (const Message::Field* const time = find("bt"); time != nullptr && time->text.size() >= 8)
    base.time = time->text;
  if (find("v") == nullptr || (base.unit.empty() && base.time.empty())) return;
  std::erase_if(record.fields,
                [](const Message::Field& field) { return field.path == "bu" || field.path == "bt"; });
  if (!base.unit.empty() && find("u") == nullptr) record.fields.push_back({"bu", "unit", base.unit, 0, true});
  const std::optional<Decimal> start = parse_decimal(base.time);
  const std::optional<Decimal> offset = parse_decimal(find("t") == nullptr ? "0" : find("t")->text);
  if (!start || !offset) return;
  time_ = fmt::format("{:.3f}", to_double(*start) + to_double(*offset));
  record.fields.push_back({"bt", "time", time_, 0, true});
  if (Message::Field* const own = find("t")) own->is_tag = true;
}

const char* MessageList::pass_on(const std::function<void(Message&)>& take) {
  const std::vector<const Message*> descriptions = find_descriptions();
  std::size_t size = 0;
  for (const Message* description : descriptions)
    size += description->fields.size() + description->objects.size();
  if (size * count_ > max_copied_fields)
    return "its units and flags, times its messages, are more than 100,000";
  Base base;
  for (const Message& item : std::span(messages_).first(count_)) {
    const bool is_description = std::ranges::binary_search(descriptions, &item);
    if (is_description && std::ranges::none_of(item.fields, may_be_value)) continue;
    whole_ = item;
    for (const Message* description : descriptions) {
      if (!is_description && !have_other_names(*description, item)) add_as_tags(*description, whole_);
    }
    inherit(whole_, base);
    take(whole_);
  }
  return nullptr;
}

}  // namespace grove::gateway
