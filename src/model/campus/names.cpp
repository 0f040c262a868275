#include "model/campus/names.h"

#include <absl/strings/str_replace.h>
#include <utf8proc.h>

#include <cctype>
#include <cstdlib>
#include <memory>

namespace grove {
namespace {

std::string composed(std::string_view name, utf8proc_custom_func change_letter) {
  utf8proc_uint8_t* bytes = nullptr;
  const utf8proc_ssize_t size = utf8proc_map_custom(
      reinterpret_cast<const utf8proc_uint8_t*>(name.data()), std::ssize(name), &bytes,
      static_cast<utf8proc_option_t>(UTF8PROC_STABLE | UTF8PROC_COMPOSE), change_letter, nullptr);
  const std::unique_ptr<utf8proc_uint8_t, decltype(&std::free)> owner(bytes, &std::free);
  return size < 0 ? std::string(name) : std::string(bytes, bytes + size);
}

}  // namespace

std::string normalized(std::string_view name) {
  return is_ascii(name) ? std::string(name) : composed(name, nullptr);
}

std::string normalized_lower_case(std::string_view name) {
  if (!is_ascii(name))
    return composed(name, [](utf8proc_int32_t letter, void*) { return utf8proc_tolower(letter); });
  std::string lower(name);
  for (char& letter : lower) letter = static_cast<char>(std::tolower(letter));
  return lower;
}

std::string folded(std::string_view name) {
  return normalized_lower_case(absl::StrReplaceAll(std::string(name), {{" ", "_"}, {"\u00a0", "_"}}));
}

std::string UnicodeForms::first(const std::string& text) {
  return is_ascii(text) ? text : by_normalized_.try_emplace(normalized(text), text).first->second;
}

std::map<std::string, std::string> UnicodeForms::first(const std::map<std::string, std::string>& tags) {
  std::map<std::string, std::string> respelt;
  for (const auto& [name, value] : tags) respelt.emplace(first(name), first(value));
  return respelt;
}

}  // namespace grove
