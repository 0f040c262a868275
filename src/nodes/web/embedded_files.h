#pragma once

#include <optional>
#include <string_view>

namespace grove::web {

struct EmbeddedFile {
  std::string_view content_type;
  std::string_view content;
};

// Send this as Content-Security-Policy with each file: the page then can make no outside request.
inline constexpr std::string_view content_security_policy = "default-src 'self'; frame-ancestors 'none'";

// The file of web/ at a URL path such as "/page.css". "/" is the page itself.
std::optional<EmbeddedFile> find_file(std::string_view url_path);

}  // namespace grove::web
