#include "io/http/url.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <charconv>

#include "io/http/http_limits.h"

namespace grove {
namespace {

// Removes and returns what precedes the separator, which goes too.
std::string_view take_until(char separator, std::string_view& text) {
  const std::string_view taken = text.substr(0, text.find(separator));
  text.remove_prefix(std::min(text.size(), taken.size() + 1));
  return taken;
}

// A % that starts no escape stands for itself, as in browsers.
std::string unescape(std::string_view text, char plus) {
  std::string plain;
  for (const char* next = text.begin(); next != text.end(); ++next) {
    unsigned char byte = *next == '+' ? plus : *next;
    if (byte == '%' && text.end() - next > 2 && absl::ascii_isxdigit(next[1]) &&
        absl::ascii_isxdigit(next[2])) {
      next = std::from_chars(next + 1, next + 3, byte, 16).ptr - 1;
    }
    plain += static_cast<char>(byte);
  }
  return plain;
}

std::string escape(std::string_view text) {
  std::string escaped;
  for (const unsigned char byte : text) {
    escaped += absl::ascii_isalnum(byte) || byte == '-' || byte == '_' || byte == '.'
                   ? std::string(1, static_cast<char>(byte))
                   : fmt::format("%{:02X}", byte);
  }
  return escaped;
}

}  // namespace

void parse_target(std::string_view target, HttpRequest& request) {
  request.path = unescape(take_until('?', target), '+');
  parse_parameters(target, request.params);
}

void parse_parameters(std::string_view text, std::multimap<std::string, std::string>& parameters) {
  while (!text.empty()) {
    std::string_view parameter = take_until('&', text);
    if (parameter.empty()) continue;
    if (parameters.size() == max_url_parameters) {
      throw HttpError(414, fmt::format("a URL may have {} parameters at most", max_url_parameters));
    }
    const std::string_view name = take_until('=', parameter);
    parameters.emplace(unescape(name, ' '), unescape(parameter, ' '));
  }
}

std::string make_target(std::string_view path, const QueryParameters& query) {
  std::string target(path);
  char separator = '?';
  for (const auto& [name, value] : query) {
    target += fmt::format("{}{}={}", std::exchange(separator, '&'), escape(name), escape(value));
  }
  return target;
}

std::pair<std::string_view, std::string_view> split_host_and_port(std::string_view text) {
  const std::size_t colon = text.ends_with(']') ? std::string_view::npos : text.rfind(':');
  std::string_view host = text.substr(0, colon);
  if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);
  return {host, colon == std::string_view::npos ? "" : text.substr(colon + 1)};
}

}  // namespace grove
