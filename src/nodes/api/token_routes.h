#pragma once

#include "nodes/api/routes.h"

// The tokens that are limited by tags.
namespace grove::routes {

void list_tokens(const Backend& backend, const Request& request, Response& response);
void change_tokens(const Backend& backend, const Request& request, Response& response);

// Throws a 401 if the request bears such a token, and that is not in force.
void check_limited_token(const Backend& backend, const Request& request);
// Calls `handler`. If the request bears such a token, it gets that one's limit, and a stream lasts only while
// the token is in force. Throws a 401 if it is not.
void with_limit(const Backend& backend, const Request& request, Response& response,
                const std::function<void(const Request&, Response&)>& handler);

}  // namespace grove::routes
