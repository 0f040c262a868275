#include "io/http/http_message.h"

#include <absl/strings/escaping.h>
#include <strings.h>

#include "io/http/header_values.h"

namespace grove {

std::optional<std::string_view> find_header(const HttpHeaders& headers, std::string_view name) {
  for (const auto& [given, value] : headers) {
    if (given.size() == name.size() && strncasecmp(given.data(), name.data(), name.size()) == 0) return value;
  }
  return std::nullopt;
}

void append_headers(const HttpHeaders& headers, std::string& head) {
  for (const auto& [name, value] : headers) head.append(name).append(": ").append(value).append("\r\n");
}

std::string_view HttpRequest::param(const std::string& name) const {
  const auto [first, end] = params.equal_range(name);
  return first == end ? std::string_view() : first->second;
}

std::optional<std::string> HttpRequest::basic_password() const {
  std::string login;
  if (!absl::Base64Unescape(std::string(credentials_in(header("Authorization"), "Basic")), &login))
    return std::nullopt;
  const std::size_t colon = login.find(':');
  return colon == std::string::npos ? std::nullopt : std::optional(login.substr(colon + 1));
}

}  // namespace grove
