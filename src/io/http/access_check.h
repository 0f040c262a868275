#pragma once

#include <string>

#include "io/http/http_route.h"
#include "model/settings/api_settings.h"

namespace grove {

// Decides from a request's head whether it may use a route.
class AccessCheck {
 public:
  // Throws UserError if the settings are unsafe.
  explicit AccessCheck(const ApiSettings& settings);

  // Throws a 401 or a 403. `login` is a token that came by other means than the usual header.
  void admit(const HttpRequest& request, Access access, const std::optional<std::string>& login) const;

 private:
  std::string read_token_;
  std::string admin_token_;
};

}  // namespace grove
