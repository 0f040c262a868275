#include "io/http/access_check.h"

#include <arpa/inet.h>
#include <fmt/format.h>
#include <openssl/crypto.h>

#include <boost/algorithm/string.hpp>

#include "io/deploy/files.h"
#include "io/http/header_values.h"
#include "io/http/url.h"
#include "io/keys/limited_token.h"
#include "io/keys/site_token.h"

namespace grove {
namespace {

constexpr std::size_t min_token_bytes = 16;

bool is_loopback(std::string_view host) {
  in_addr address{};
  if (inet_pton(AF_INET, std::string(host).c_str(), &address) == 1) {
    return ntohl(address.s_addr) >> 24 == IN_LOOPBACKNET;
  }
  return boost::iequals(host, "localhost") || host == "::1";
}

std::vector<std::string> read_tokens(const std::filesystem::path& file) {
  std::vector<std::string> tokens;
  if (file.empty()) return tokens;
  boost::split(tokens, boost::trim_copy(read_text_file(file)), boost::is_any_of("\r\n"),
               boost::token_compress_on);
  for (std::string& token : tokens) {
    boost::trim(token);
    if (token.size() < min_token_bytes)
      throw UserError(fmt::format("a token in {} is shorter than {} bytes", file.string(), min_token_bytes));
  }
  return tokens;
}

bool is_token(std::string_view given, std::string_view token) {
  return given.size() == token.size() && CRYPTO_memcmp(given.data(), token.data(), token.size()) == 0;
}

bool is_from_another_site(const HttpRequest& request) {
  const std::string_view origin = request.header("Origin");
  const std::string_view site = request.header("Sec-Fetch-Site");
  const auto has_origin = [&](const char* scheme) {
    return boost::iequals(origin, scheme + std::string(request.header("Host")));
  };
  return (!origin.empty() && !has_origin("http://") && !has_origin("https://")) ||
         (!site.empty() && site != "same-origin" && site != "none");
}

}  // namespace

std::string_view token_of(const HttpRequest& request) {
  const std::string_view authorization = request.header("Authorization");
  const std::string_view bearer = credentials_in(authorization, "Bearer");
  // Clients of InfluxDB say "Token".
  return bearer.empty() ? credentials_in(authorization, "Token") : bearer;
}

std::optional<std::string> limited_token_of(const HttpRequest& request) {
  const std::string token = request.basic_password().value_or(std::string(token_of(request)));
  return looks_like_limited_token(token) ? std::optional(token) : std::nullopt;
}

AccessCheck::AccessCheck(const ApiSettings& settings)
    : read_tokens_(read_tokens(settings.read_token_file)),
      admin_tokens_(read_tokens(settings.admin_token_file)) {
  if (!is_loopback(settings.host) && (read_tokens_.empty() || settings.certificate.empty())) {
    throw UserError(fmt::format("serving HTTP on {} needs a token and a TLS certificate", settings.host));
  }
}

void AccessCheck::admit(const HttpRequest& request, Access access,
                        const std::optional<std::string>& login) const {
  if (read_tokens_.empty() && !is_loopback(split_host_and_port(request.header("Host")).first)) {
    throw HttpError(403, "without a token, this server answers only to localhost and loopback addresses");
  }
  if (access == Access::open) return;
  if (is_from_another_site(request)) throw HttpError(403, "requests from other sites are refused");

  if (limited_token_of(request)) {
    if (access == Access::limited) return;
    throw HttpError(403, "this path is closed to tokens that are limited by tags");
  }
  const auto presents = [&](const std::vector<std::string>& tokens) {
    return std::ranges::any_of(tokens, [&](const std::string& token) {
      return is_token(token_of(request), token) || (login && is_token(*login, token));
    });
  };
  if (presents(admin_tokens_)) return;
  if (std::ranges::any_of(admin_tokens_, std::bind_front(is_signed_site_token, token_of(request)))) {
    if (access == Access::site || access == Access::gateway) return;
    throw HttpError(403, "a gateway's token reads only its own part of the campus: use the read token");
  }
  if (access == Access::admin || access == Access::gateway)
    throw HttpError(401, "this request needs the admin token");
  if (!read_tokens_.empty() && !presents(read_tokens_)) throw HttpError(401, "the token is missing or wrong");
}

}  // namespace grove
