#include "io/deploy/deployment.h"

#include "io/deploy/json_file.h"
#include "io/deploy/settings.h"

namespace grove {
namespace {

namespace fs = std::filesystem;
using nlohmann::json;

void require_deployment(const Deployment& deployment) {
  if (deployment.exists()) return;
  throw UserError(fmt::format("{} holds no deployment: make one with `grove up` or `grove init`",
                              deployment.dir().string()));
}

// The replicas accept it whether or not they have heard of a rotation.
std::string oldest_token(const fs::path& token_file) {
  const fs::path earlier = Deployment::earlier_token_file(token_file);
  return read_first_line(fs::exists(earlier) ? earlier : token_file);
}

fs::path strongest_token_file(const Deployment& deployment) {
  for (const fs::path& file :
       {deployment.api_token_file(), deployment.read_token_file(), deployment.dir() / site_token_path}) {
    if (fs::exists(file)) return file;
  }
  return deployment.api_token_file();
}

// Senders of 0.7.0 could not read these.
Campus without_servers_settings(Campus campus) {
  campus.minute_retention = campus.hour_retention = 0;
  campus.backup_folder.clear();
  for (GatewayEntry& gateway : campus.gateways) gateway.hosts.clear();
  return campus;
}

constexpr const char* whole_campus_name = "campus.whole";

// That file begins with the senders' campus that it belongs to, since people copy the other alone.
std::optional<std::string> whole_campus_for(std::string_view for_senders, const fs::path& dir) {
  if (!fs::exists(dir / whole_campus_name)) return std::nullopt;
  const std::string stored = read_text_file(dir / whole_campus_name);
  return stored.starts_with(for_senders) ? std::optional(stored.substr(for_senders.size())) : std::nullopt;
}

}  // namespace

std::string ApiAddress::url() const {
  const bool ipv6 = host.find(':') != std::string::npos;
  return fmt::format("{}://{}:{}", tls ? "https" : "http", ipv6 ? '[' + host + ']' : host, port);
}

Deployment::Deployment(const fs::path& dir)
    : dir_((fs::weakly_canonical(fs::absolute(dir)) / "").parent_path()) {}

bool Deployment::exists() const { return fs::exists(summary_file()); }

Campus Deployment::campus() const {
  const fs::path file = numbered_campus_file();
  // A source's machine needs only this file and its segments' folders.
  if (!fs::exists(file)) require_deployment(*this);
  try {
    const std::string for_senders = read_text_file(file);
    return decode_numbered(whole_campus_for(for_senders, dir_).value_or(for_senders));
  } catch (const MalformedInput& error) {
    throw UserError(fmt::format("{} is damaged: {}", file.string(), error.what()));
  }
}

std::string Deployment::campus_text() const {
  require_deployment(*this);
  return read_text_file(campus_text_file());
}

unsigned Deployment::replica_count() const {
  require_deployment(*this);
  return read_json_file(summary_file(), [](const json& stored) { return stored.at("api").size(); });
}

std::vector<ApiAddress> Deployment::api_addresses() const {
  require_deployment(*this);
  const std::string token = oldest_token(strongest_token_file(*this));
  return read_json_file(summary_file(), [&](const json& stored) {
    std::vector<ApiAddress> addresses;
    for (const json& api : stored.at("api")) {
      if (api.at("port") == 0)
        throw UserError(fmt::format("{} has never run: start it with `grove up`", dir_.string()));
      addresses.push_back({api.at("host"), api.at("port"), api.at("tls"), authority_certificate(), token});
    }
    return addresses;
  });
}

NetworkSettings Deployment::source_network(std::string_view segment) const {
  return read_source_settings(settings_file({Peer::Role::source, std::string(segment)}));
}

fs::path Deployment::folder(const Peer& peer) const {
  const char* kind = peer.role == Peer::Role::relay     ? "relays"
                     : peer.role == Peer::Role::replica ? "replicas"
                                                        : "segments";
  return dir_ / kind / file_name_for(peer.name);
}

Credentials Deployment::credentials(const Peer& peer) const {
  const fs::path own = folder(peer);
  return {own / "authority.pem", own / "certificate.pem", own / "key.pem"};
}

fs::path Deployment::data_dir(std::string_view node) const { return dir_ / "data" / file_name_for(node); }

void Deployment::write_campus(const Campus& campus, std::string_view text) const {
  const std::string whole = encode_numbered_for_sources(campus);
  const std::string for_senders = encode_numbered_for_sources(without_servers_settings(campus));
  if (whole != for_senders) {
    replace_file(dir_ / whole_campus_name, for_senders + whole, Sync::yes);
  } else {
    fs::remove(dir_ / whole_campus_name);
  }
  replace_file(numbered_campus_file(), for_senders, Sync::yes);
  replace_file(campus_text_file(), text, Sync::yes);
}

void Deployment::write_api_addresses(const std::vector<ApiAddress>& addresses) const {
  json api = json::array();
  for (const ApiAddress& address : addresses) {
    api.push_back({{"host", address.host}, {"port", address.port}, {"tls", address.tls}});
  }
  write_json_file(summary_file(), {{"api", api}}, Sync::yes);
}

}  // namespace grove
