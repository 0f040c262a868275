#include "gateway/payloads/json_message.h"

#include <fmt/format.h>
#include <simdjson.h>

#include <algorithm>
#include <array>
#include <memory_resource>
#include <span>

#include "gateway/payloads/message_list.h"
#include "gateway/payloads/text.h"

namespace grove::gateway {
namespace {

namespace json = simdjson::ondemand;

constexpr std::size_t max_depth = 64;
constexpr std::size_t max_bytes_of_all_paths = std::size_t{4} << 20;

// The keys of an item in a list of names and values.
constexpr std::array<std::string_view, 9> name_keys = {"name",     "sensor", "point", "tag", "metric",
                                                       "variable", "key",    "type",  "id"};
constexpr std::array<std::string_view, 3> value_keys = {sole_field, "val", "v"};
constexpr std::array<std::pair<std::string_view, std::string_view>, 2> short_keys = {
    {{"t", "time"}, {"u", "unit"}}};

struct TooLarge : std::exception {};

// Keeps its memory from one payload to the next.
class Flattener {
 public:
  const char* read(std::string_view text, const std::function<void(Message&)>& take) {
    padded_.assign(text).append(simdjson::SIMDJSON_PADDING, ' ');
    try {
      json::document document = parser_.iterate(padded_.data(), text.size(), padded_.size());
      const bool is_list = text.starts_with('[');
      paths_.release();
      path_bytes_ = 0;
      start();
      if (is_list) {
        read_list(document.get_array());
      } else {
        add_members(document.get_object(), {}, 0, 0);
      }
      if (document.current_location().error() == simdjson::SUCCESS) return "more text follows its JSON";
      if (is_list) return list_.pass_on(take);
      take(message_);
      return nullptr;
    } catch (const simdjson::simdjson_error& error) {
      return error.error() == simdjson::UTF8_ERROR ? "it is not in UTF-8" : "it is not valid JSON";
    } catch (const TooLarge&) {
      return "it nests deeper than 64, or its keys join to more than 1,024 bytes, or to 4 MiB in all";
    }
  }

 private:
  void start() {
    message_.fields.clear();
    message_.objects.assign(1, {});
  }

  // Each object is a message. Plain values are the fields 0, 1, ... of one.
  void read_list(json::array list) {
    const auto end_message = [&] {
      list_.add(message_);
      start();
    };
    list_.clear();
    std::size_t index = 0;
    for (json::value item : list) {
      if (is_object(item)) {
        if (!message_.fields.empty()) end_message();
        add_members(item.get_object(), {}, 0, 0);
        name_item(0, 0, {}, {});
        end_message();
      } else {
        add(item, {.path = join({}, fmt::format_int(index).c_str()), .position = {0, 1}}, 0);
      }
      ++index;
    }
    if (!message_.fields.empty()) end_message();
  }

  static bool is_object(json::value& value) { return value.raw_json_token().starts_with('{'); }

  // NOLINTBEGIN(misc-no-recursion): max_depth bounds it.
  void add(json::value& value, Message::Field field, std::size_t depth) {
    if (depth > max_depth) throw TooLarge();
    const std::string_view token = value.raw_json_token();
    if (token.starts_with('{')) {
      message_.objects.push_back({field.object, field.key, {}, field.position});
      return add_members(value.get_object(), field.path, last_object(), depth + 1);
    }
    if (token.starts_with('[')) return add_items(value.get_array(), field, depth + 1);
    if (token.find_first_of("}],:") == 0) throw simdjson::simdjson_error(simdjson::TAPE_ERROR);
    field.text = token.starts_with('"') ? value.get_string().value()
                                        : token.substr(0, token.find_last_not_of(" \t\r\n") + 1);
    if (field.text == "null") field.text = {};
    message_.fields.push_back(field);
  }

  void add_members(json::object object, std::string_view path, std::uint32_t number, std::size_t depth) {
    for (json::field member : object) {
      const std::string_view key = member.unescaped_key();
      add(member.value(), {.path = join(path, key), .key = key, .object = number}, depth);
    }
  }

  void add_items(json::array list, const Message::Field& place, std::size_t depth) {
    const std::string_view outer = place.path.substr(0, place.path.size() - place.key.size());
    Message::Position position{0, static_cast<std::uint16_t>(list.count_elements().value())};
    for (json::value item : list) {
      const std::size_t first_field = message_.fields.size();
      const std::uint32_t object = last_object() + 1;
      const bool may_be_named = is_object(item) && place.path.ends_with(place.key);
      const std::string_view path = join(place.path, fmt::format_int(position.index).c_str());
      add(item, {.path = path, .key = place.key, .object = place.object, .position = position}, depth);
      ++position.index;
      if (may_be_named) name_item(object, first_field, path, outer.substr(0, outer.size() - 1));
    }
  }
  // NOLINTEND(misc-no-recursion)

  // {"name": "hall", "value": 21} in a list is as good as "hall": {"value": 21} in place of that list.
  void name_item(std::uint32_t object, std::size_t first_field, std::string_view path,
                 std::string_view outer) {
    const std::span fields = std::span(message_.fields).subspan(first_field);
    const auto find = [&](std::span<const std::string_view> keys) -> Message::Field* {
      for (const std::string_view key : keys) {
        for (Message::Field& field : fields) {
          if (field.object == object && same_but_for_case(field.key, key)) return &field;
        }
      }
      return nullptr;
    };
    Message::Field* value = find(value_keys);
    Message::Field* name = find(name_keys);
    if (name == nullptr || name->text.empty()) return;
    if (value == nullptr && name->key == "type" && !names_any_quantity(name->text))
      return;  // Such as "float".
    message_.objects[object].name = name->text;
    if (value == nullptr) return;
    const std::string_view own_path = join(outer, name->text);
    const std::size_t prefix = path.empty() ? 0 : path.size() + 1;
    const std::string_view value_key = value->key;
    name->is_tag = true;
    for (Message::Field& field : fields) {
      const std::string_view rest = field.path.substr(prefix);
      if (field.object == object && field.key == value_key) {
        field.path = rest == value_key ? own_path : join(own_path, rest.substr(value_key.size() + 1));
        field.key = name->text;
        continue;
      }
      field.path = join(own_path, rest);
      for (const auto& [brief, full] : short_keys) field.key = field.key == brief ? full : field.key;
    }
  }

  std::string_view join(std::string_view path, std::string_view key) {
    const std::size_t size = path.size() + (path.empty() ? 0 : 1) + key.size();
    path_bytes_ += size;
    if (size > max_path_bytes || path_bytes_ > max_bytes_of_all_paths) throw TooLarge();
    char* const joined = static_cast<char*>(paths_.allocate(size + 1, 1));
    *std::ranges::copy(path, joined).out = '.';
    std::ranges::copy(key, joined + size - key.size());
    return {joined, size};
  }

  std::uint32_t last_object() const { return static_cast<std::uint32_t>(message_.objects.size() - 1); }

  json::parser parser_;
  std::string padded_;
  Message message_;
  MessageList list_;
  std::size_t path_bytes_ = 0;
  std::vector<char> usual_paths_ = std::vector<char>(std::size_t{64} << 10);
  std::pmr::monotonic_buffer_resource paths_{usual_paths_.data(), usual_paths_.size()};
};

}  // namespace

const char* read_json_messages(std::string_view json, const std::function<void(Message&)>& take) {
  thread_local Flattener flattener;
  return flattener.read(json, take);
}

}  // namespace grove::gateway
