#pragma once

#include <string>

#include "io/http/http_route.h"
#include "model/settings/api_settings.h"

namespace grove {

// From its header `Authorization`, or empty.
std::string_view token_of(const HttpRequest& request);
// If it bears one that is limited by tags, there or as a password.
std::optional<std::string> limited_token_of(const HttpRequest& request);

// Decides from a request's head whether it may use a route.
class AccessCheck {
 public:
  // Throws UserError if the settings are unsafe.
  explicit AccessCheck(const ApiSettings& settings);

  // Throws a 401 or a 403. `login` is a token that came by other means than the usual header.
  void admit(const HttpRequest& request, Access access, const std::optional<std::string>& login) const;
  bool operator==(const AccessCheck&) const = default;

 private:
  // Each file has a token a line, so that an old one can work beside its successor.
  std::vector<std::string> read_tokens_;
  std::vector<std::string> admin_tokens_;
};

}  // namespace grove
