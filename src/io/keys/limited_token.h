#pragma once

#include <string>
#include <string_view>

// The text of a token that is limited by tags. It says nothing: the replicas look its digest up.
namespace grove {

std::string make_limited_token();
// Whether or not it is genuine.
bool looks_like_limited_token(std::string_view token);
// Its SHA-256 in lower-case hex.
std::string digest_of_token(std::string_view token);

}  // namespace grove
