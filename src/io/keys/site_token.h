#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "model/campus/site_scope.h"

// The token of a gateway's machine. It states its scope, and is signed with the API's admin token.
namespace grove {

std::string make_site_token(const SiteScope& scope, std::string_view admin_token);
bool is_signed_site_token(std::string_view token, std::string_view admin_token);
// What it claims, whoever has signed it. Nothing for any other token.
std::optional<SiteScope> scope_of_site_token(std::string_view token);

}  // namespace grove
