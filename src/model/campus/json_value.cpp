#include "model/campus/json_value.h"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/errors.h"
#include "model/campus/limits.h"

namespace grove {
namespace {

using Json = nlohmann::json;
using Kind = JsonValue::Kind;

constexpr std::size_t max_depth = 64;

class TreeBuilder final : public Json::json_sax_t {
 public:
  explicit TreeBuilder(const std::function<void(JsonValue&)>& on_sensor) : on_sensor_(on_sensor) {}

  JsonValue take_root() { return std::move(holder_.items.front()); }

  bool null() override { return add(Kind::null, {}); }
  bool boolean(bool value) override { return add(Kind::boolean, value ? "true" : "false"); }
  bool number_integer(std::int64_t value) override { return add(Kind::number, std::to_string(value)); }
  bool number_unsigned(std::uint64_t value) override { return add(Kind::number, std::to_string(value)); }
  bool number_float(double, const std::string& text) override { return add(Kind::number, text); }
  bool string(std::string& text) override { return add(Kind::string, text); }
  bool binary(Json::binary_t&) override { return false; }
  bool start_object(std::size_t) override { return open(Kind::object); }
  bool start_array(std::size_t) override { return open(Kind::array); }
  bool end_object() override {
    if (on_sensor_ && is_in_sensor()) on_sensor_(*open_.back());
    return close();
  }
  bool end_array() override { return close(); }
  bool key(std::string& name) override {
    key_ = name;
    return true;
  }
  bool parse_error(std::size_t, const std::string&, const Json::exception& error) override {
    const std::string_view what = error.what();
    throw UserError(fmt::format("broken JSON: {:.300}", what.substr(what.find("] ") + 2)));
  }

 private:
  bool add(Kind kind, std::string text) {
    if (++values_ > max_json_values)
      throw UserError(fmt::format("the JSON has more than {} values", max_json_values));
    open_.back()->items.push_back({kind, std::exchange(key_, {}), std::move(text), {}});
    return true;
  }
  bool open(Kind kind) {
    if (open_.size() > max_depth) throw UserError(fmt::format("the JSON nests deeper than {}", max_depth));
    add(kind, {});
    open_.push_back(&open_.back()->items.back());
    if (kind == Kind::object) open_.back()->items.reserve(3);
    return true;
  }
  bool close() {
    open_.pop_back();
    return true;
  }

  // What is open then: the holder, the campus, its segments, a segment, its sensors and the sensor.
  bool is_in_sensor() const {
    return open_.size() == 6 && open_[2]->key == "segments" && open_[4]->key == "sensors";
  }

  const std::function<void(JsonValue&)>& on_sensor_;
  JsonValue holder_;
  std::vector<JsonValue*> open_{&holder_};
  std::string key_;
  std::size_t values_ = 0;
};

}  // namespace

const JsonValue* JsonValue::find(std::string_view name) const {
  const auto member = std::ranges::find(items, name, &JsonValue::key);
  return member == items.end() || member->kind == Kind::null ? nullptr : &*member;
}

JsonValue parse_json(std::string_view text) { return parse_campus_json(text, nullptr); }

JsonValue parse_campus_json(std::string_view text, const std::function<void(JsonValue&)>& on_sensor) {
  TreeBuilder builder(on_sensor);
  Json::sax_parse(text, &builder, Json::input_format_t::json, /*strict=*/true, /*ignore_comments=*/true);
  return builder.take_root();
}

std::string json_string(std::string_view text) {
  const auto is_plain = [](unsigned char byte) {
    return byte >= ' ' && byte < 0x7f && byte != '"' && byte != '\\';
  };
  if (std::ranges::all_of(text, is_plain)) return fmt::format("\"{}\"", text);
  return Json(text).dump(-1, ' ', /*ensure_ascii=*/false, Json::error_handler_t::replace);
}

std::string shown(std::string_view text) {
  constexpr std::size_t max_shown_bytes = 80;
  return json_string(text.substr(0, max_shown_bytes)) + (text.size() > max_shown_bytes ? "..." : "");
}

bool is_utf8(std::string_view text) {
  if (std::ranges::all_of(text, [](unsigned char byte) { return byte < 0x80; })) return true;
  return Json(text).dump(-1, ' ', false, Json::error_handler_t::ignore) == json_string(text);
}

}  // namespace grove
