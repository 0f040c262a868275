#pragma once

#include <bit>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <tuple>
#include <type_traits>
#include <variant>
#include <vector>

#include "base/bytes.h"
#include "base/units.h"

// One encoding for every message and stored record: a struct is its fields in order, and a list is
// its length and then its items. A struct opts in with GROVE_FIELDS, or with its own overloads.
#define GROVE_FIELDS(...)                         \
  auto fields() { return std::tie(__VA_ARGS__); } \
  auto fields() const { return std::tie(__VA_ARGS__); }

namespace grove {

template <class T>
concept HasFields = requires(T record) { record.fields(); };

template <std::integral T>
void encode(ByteWriter& out, T value) {
  out.number(static_cast<std::uint64_t>(value));
}
template <std::integral T>
void decode(ByteReader& in, T& value) {
  value = in.number<T>();
}

// An enum names its highest value `last`.
template <class T>
  requires std::is_enum_v<T>
void encode(ByteWriter& out, T value) {
  out.number(static_cast<std::uint64_t>(value));
}
template <class T>
  requires std::is_enum_v<T>
void decode(ByteReader& in, T& value) {
  value = static_cast<T>(in.number(static_cast<std::uint64_t>(T::last)));
}

inline void encode(ByteWriter& out, double value) { out.number(std::bit_cast<std::uint64_t>(value)); }
inline void decode(ByteReader& in, double& value) { value = std::bit_cast<double>(in.number()); }

inline void encode(ByteWriter& out, const Bytes& bytes) { out.blob(bytes); }
inline void decode(ByteReader& in, Bytes& bytes) {
  const ByteView view = in.blob();
  bytes.assign(view.begin(), view.end());
}

inline void encode(ByteWriter& out, const std::string& text) { out.text(text); }
inline void decode(ByteReader& in, std::string& text) { text = in.text(); }

inline void encode(ByteWriter& out, const RoundRange& range) {
  out.number(range.first);
  out.number(range.size());
}
inline void decode(ByteReader& in, RoundRange& range) {
  range.first = in.number(no_round);
  range.end = range.first + in.number(no_round - range.first);
}

template <class T>
void encode(ByteWriter& out, const std::vector<T>& items) {
  out.number(items.size());
  for (const T& item : items) encode(out, item);
}
template <class T>
void decode(ByteReader& in, std::vector<T>& items) {
  items.clear();
  for (std::size_t left = in.count(); left > 0; --left) decode(in, items.emplace_back());
}

template <HasFields T>
void encode(ByteWriter& out, const T& record) {
  std::apply([&](const auto&... field) { (encode(out, field), ...); }, record.fields());
}
template <HasFields T>
void decode(ByteReader& in, T& record) {
  std::apply([&](auto&... field) { (decode(in, field), ...); }, record.fields());
}

template <class T>
void encode(ByteWriter& out, const std::optional<T>& item) {
  encode(out, item.has_value());
  if (item) encode(out, *item);
}
template <class T>
void decode(ByteReader& in, std::optional<T>& item) {
  item.reset();
  if (in.number<bool>()) decode(in, item.emplace());
}

template <class Key, class Value>
void encode(ByteWriter& out, const std::map<Key, Value>& items) {
  out.number(items.size());
  for (const auto& [key, value] : items) {
    encode(out, key);
    encode(out, value);
  }
}

template <class Key, class Value>
void decode(ByteReader& in, std::map<Key, Value>& items) {
  items.clear();
  for (std::size_t left = in.count(); left > 0; --left) {
    Key key{};
    decode(in, key);
    decode(in, items[key]);
  }
}

template <class T>
void encode(ByteWriter& out, const std::set<T>& items) {
  encode(out, std::vector(items.begin(), items.end()));
}

template <class T>
void decode(ByteReader& in, std::set<T>& items) {
  std::vector<T> list;
  decode(in, list);
  items = {list.begin(), list.end()};
}

template <class... Kinds>
void encode(ByteWriter& out, const std::variant<Kinds...>& item) {
  out.number(item.index());
  std::visit([&](const auto& content) { encode(out, content); }, item);
}

// Calls decode_content(Kind&) for the kind that is stored.
template <class... Kinds, class Decode>
void decode_with(ByteReader& in, std::variant<Kinds...>& item, Decode decode_content) {
  std::size_t index = in.number(sizeof...(Kinds) - 1);
  ((index-- == 0 ? decode_content(item.template emplace<Kinds>()) : void()), ...);
}

template <class... Kinds>
void decode(ByteReader& in, std::variant<Kinds...>& item) {
  decode_with(in, item, [&](auto& content) { decode(in, content); });
}

template <class... Fields>
void encode_all(ByteWriter& out, const Fields&... fields) {
  (encode(out, fields), ...);
}

template <class... Fields>
void decode_all(ByteReader& in, Fields&... fields) {
  (decode(in, fields), ...);
}

// A message's last field, which takes no room while it is absent.
template <class T>
struct Trailing : std::optional<T> {
  using std::optional<T>::optional;
};
template <class T>
void encode(ByteWriter& out, const Trailing<T>& field) {
  if (field) encode(out, *field);
}
template <class T>
void decode(ByteReader& in, Trailing<T>& field) {
  field.reset();
  if (!in.done()) decode(in, field.emplace());
}

template <class T>
T decoded(ByteReader& in) {
  T value{};
  decode(in, value);
  return value;
}

}  // namespace grove
