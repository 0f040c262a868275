#include "io/http/access_check.h"

#include <arpa/inet.h>
#include <fmt/format.h>
#include <openssl/crypto.h>

#include <boost/algorithm/string/trim.hpp>

#include "io/deploy/files.h"
#include "io/http/url.h"

namespace grove {
namespace {

constexpr std::size_t min_token_bytes = 16;

bool is_loopback(std::string_view host) {
  in_addr address{};
  if (inet_pton(AF_INET, std::string(host).c_str(), &address) == 1) {
    return ntohl(address.s_addr) >> 24 == IN_LOOPBACKNET;
  }
  return host == "localhost" || host == "::1";
}

std::string read_token(const std::filesystem::path& file) {
  if (file.empty()) return "";
  std::string token = boost::trim_copy(read_text_file(file));
  if (token.size() < min_token_bytes) {
    throw UserError(fmt::format("the token in {} is shorter than {} bytes", file.string(), min_token_bytes));
  }
  return token;
}

std::string_view token_in(std::string_view authorization) {
  // Clients of InfluxDB say "Token".
  for (const std::string_view scheme : {"Bearer ", "Token "}) {
    if (authorization.starts_with(scheme)) return authorization.substr(scheme.size());
  }
  return {};
}

bool is_token(std::string_view given, std::string_view token) {
  return !token.empty() && given.size() == token.size() &&
         CRYPTO_memcmp(given.data(), token.data(), token.size()) == 0;
}

bool is_from_another_site(const HttpRequest& request) {
  const std::string_view origin = request.header("Origin");
  const std::string_view site = request.header("Sec-Fetch-Site");
  const auto has_origin = [&](const char* scheme) {
    return origin == scheme + std::string(request.header("Host"));
  };
  return (!origin.empty() && !has_origin("http://") && !has_origin("https://")) ||
         (!site.empty() && site != "same-origin" && site != "none");
}

}  // namespace

AccessCheck::AccessCheck(const ApiSettings& settings)
    : read_token_(read_token(settings.read_token_file)), admin_token_(read_token(settings.admin_token_file)) {
  if (!is_loopback(settings.host) && (read_token_.empty() || settings.certificate.empty())) {
    throw UserError(fmt::format("serving HTTP on {} needs a token and a TLS certificate", settings.host));
  }
}

void AccessCheck::admit(const HttpRequest& request, Access access,
                        const std::optional<std::string>& login) const {
  if (read_token_.empty() && !is_loopback(split_host_and_port(request.header("Host")).first)) {
    throw HttpError(403, "without a token, this server answers only to localhost and loopback addresses");
  }
  if (access == Access::open) return;
  if (is_from_another_site(request)) throw HttpError(403, "requests from other sites are refused");

  const auto presents = [&](const std::string& token) {
    return is_token(token_in(request.header("Authorization")), token) || (login && is_token(*login, token));
  };
  if (presents(admin_token_)) return;
  if (access == Access::admin) throw HttpError(401, "this request needs the admin token");
  if (!read_token_.empty() && !presents(read_token_)) throw HttpError(401, "the token is missing or wrong");
}

}  // namespace grove
