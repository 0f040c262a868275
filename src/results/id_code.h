#pragma once

#include <absl/strings/escaping.h>

#include "base/codec.h"
#include "base/errors.h"

// The binary parts of an event's id.
namespace grove {

inline std::string to_id_code(const Bytes& code) {
  return absl::WebSafeBase64Escape(std::string(as_text(code)));
}

// Throws MalformedInput.
inline std::string from_id_code(std::string_view text) {
  std::string code;
  require_format(absl::WebSafeBase64Unescape(std::string(text), &code), "it is not Base64");
  return code;
}

inline UserError no_id(const MalformedInput& error) {
  return UserError(std::string("that is not an event's id: ") + error.what());
}

}  // namespace grove
